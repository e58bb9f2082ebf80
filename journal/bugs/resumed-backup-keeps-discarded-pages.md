# A backup that is resumed after a rollback keeps pages of discarded commits

## Found by

An independent model tester, report `restore-fixes`.

## Symptom

The archiver stalled during a backup, and every disk then went back to a copy. The resumed backup restored a discarded row.

## Cause

Page files can be ahead of the archive, and their origins have no epoch ids. Only the archive's last entries are compared.

## Fix

`HistoryTracker` follows the last chosen headers, each time confirming the previous ones. It stores them before
a page file that they must include. A backup resumes only if the nodes confirm the stored headers, and a running one
fails if they stop doing so. A file is read again if a log that wrote it meanwhile has also changed its epoch, because
a rollback could lie between two queries.

Starting over after any change of epoch is simpler, but every writer restart would then prevent a resumption.

## Cost

A file with very recent commits waits for the next status query, about 250 ms. Each page is built twice, and one small file is synced up
to four times a second. An unfinished backup of an earlier release starts over.

## Test

`tests/regressions/resumed_backup_keeps_discarded_pages.py`.
