# OTHER-24: `DROP TABLE` does not return disk space (open)

## Found by

An independent model tester, report `large-transactions`.

## Symptom

A page store of 409 MB still had 374 MB 70 s after its only large table was dropped.

## Cause

From reading: a tombstone is a small merge operand, and RocksDB compacts by size. Tombstones therefore reach
the last level only after other writes.

## Fix

Not attempted.

## Test

`tests/known_issues/dropped_table_keeps_disk_space.py`, an expected failure.
