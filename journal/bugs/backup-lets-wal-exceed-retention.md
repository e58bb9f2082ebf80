# After a backup without an archiver, the WAL exceeds `log_retention_mb`

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

Small commits of one client grew each WAL to 12 times that setting.

## Cause

An archive hold is limited by the bytes of its entries, but each such commit takes a frame of 4 KiB.

## Fix

Counting the padding was rejected: it would give a stopped archiver a gap after a small part of `log_retention_mb`.

Once the files exceed their limit plus the size of the entries, a node appends the retained entries to the WAL
again, 1 MiB per tick, and releases the earlier files. That takes a new record, because a `LogEntryRecord` erases
the later entries. Only chosen entries are rewritten, so a crash at any step leaves equal copies.

With the threshold lowered to one file, 482 of 500 simulator seeds rewrote a WAL, and all passed.

## Cost

While an archive is that far behind, a node writes up to twice as much to its WAL. The WAL can reach three times
`log_retention_mb` plus 64 MiB, and restarts add up to 256 MiB of spare files.
The script's WAL stays at 80 MiB with a setting of 16.

## Test

`tests/regressions/backup_lets_wal_exceed_retention.py`, `ReplayedLogTest.Rewritten*` and
`WalLimitTest.UnarchivedEntriesAreRewrittenWithoutPaddingAndSurviveRestarts`.
