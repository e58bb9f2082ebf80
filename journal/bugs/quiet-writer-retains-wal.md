# One unarchived commit of an idle writer retains every WAL file

## Found by

An independent model tester, report `node-fixes`.

## Symptom

After a backup without an archiver, each WAL grew to 205 MiB with `log_retention_mb = 32`.

## Cause

At the retention limit, only the largest log was truncated. The idle log kept its unarchived entry, and
a file is released only when every log has passed it. The file count limit exempted unarchived entries.

## Fix

The file count limit also applies to unarchived entries in the files before an unarchived entry that has
been dropped. That made an archiver miss those entries too.

[Rewriting the retained entries](backup-lets-wal-exceed-retention.md) has replaced this rule. The test now
expects that the idle log keeps its entry, in at most 12 files instead of 40.

## Cost

That of the rewrite.

## Test

`WalLimitTest.UnarchivedEntryOfAnIdleLogDoesNotRetainEveryFile`.
