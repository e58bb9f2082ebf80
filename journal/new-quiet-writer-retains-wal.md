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
been dropped.

## Cost

An archiver that returns after a gap also misses those entries of the other logs.

## Test

`WalLimitTest.UnarchivedEntryOfAnIdleLogDoesNotRetainEveryFile`.
