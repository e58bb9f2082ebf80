# ADMIN-1: A hidden archive gap

## Found by

An independent model tester, report `backup`.

## Symptom

After `state` was deleted, a restore by time exited with 0 and had 0 of 100 acknowledged commits.

## Cause

A gap without later entries was stored only in `state`. The next gap got the same number, and gaps
were compared by count.

## Fix

Every skip writes a log file. The archiver continues from the newest copy of the state, including
those in backups. Gaps are compared by value, and a restore compares the entries that it has read
with each file's last headers, which also exposes a gap that an earlier release hid.

## Cost

One small file for each gap.

## Test

`ArchiveCoverageTest.Detects*`, `tests/regressions/deleted_state_hides_gap_and_loses_commits.py`.
