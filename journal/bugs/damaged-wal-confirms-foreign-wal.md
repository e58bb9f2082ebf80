# At an upgrade, damaged WALs confirmed a foreign one

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

A foreign `wal/` overwrote the intact replicas if another WAL had a changed bit.

## Cause

A regression of [an earlier fix](upgrade-refuses-two-damaged-wals.md), in no release. One foreign and two lost logs
were three possible holders.

## Fix

A single holder needs three lost logs. If it is then foreign, the fault limit is exceeded.

## Cost

None within the fault limit, unless a disk is also an old copy.

## Test

`tests/regressions/damaged_wal_confirms_foreign_wal.py`.
