# ADMIN-25: A restart cancelled a second repository's log retention

## Found by

An independent model tester, report `backup`.

## Symptom

After a rolling restart, an archive that had missed 6 commits had a gap.

## Cause

A node remembered only that it had some hold, and dropped it when any archiver renewed its own.

## Fix

The marker file lists the archives, and each keeps its hold.

## Cost

None. The upgrade itself has [a cost](restored-archive-holds.md).

## Test

`tests/regressions/second_archive_loses_hold_at_restart.py`.
