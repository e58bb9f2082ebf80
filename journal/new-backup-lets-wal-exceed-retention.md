# After a backup without an archiver, the WAL exceeds `log_retention_mb` (open)

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

Small commits of one client grew each WAL to 12 times that setting.

## Cause

An archive hold is limited by the bytes of its entries, but each such commit takes a frame of 4 KiB.

## Fix

None. Counting the padding would give a stopped archiver a gap after a small part of `log_retention_mb`.
Keeping both limits takes rewriting the retained entries into a new file.

## Test

`tests/known_issues/backup_lets_wal_exceed_retention.py`, an expected failure.
