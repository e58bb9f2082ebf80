# A backup that is resumed after a rollback keeps pages of discarded commits (open)

## Found by

An independent model tester, report `restore-fixes`.

## Symptom

The archiver stalled during a backup, and every disk then went back to a copy. The resumed backup restored a discarded row.

## Cause

Page files can be ahead of the archive, and their origins have no epoch ids. Only the archive's last entries are compared.

## Fix

Not attempted. A backup could store the cluster's last chosen headers with each page file, and reuse the file only
if the nodes confirm them. Starting over after any change of epoch is simpler, but every writer restart would then prevent a resumption.

## Cost

None.

## Test

`tests/known_issues/resumed_backup_keeps_discarded_pages.py`, an expected failure.
