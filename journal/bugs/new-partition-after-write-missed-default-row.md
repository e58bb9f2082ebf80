# A new partition after a write was checked against old rows of the default

## Found by

An independent model tester, with `new_partition_after_write_misses_default_row.py`.

## Symptom

Under `READ COMMITTED`, `CREATE TABLE ... PARTITION OF` succeeded over a committed row of the default partition, and the `COMMIT` gave `23514`. After the deletion of such a row, it got `40001`.

## Cause

It was not among [the statements that move the snapshot](constraint-after-write-scans-old-rows.md).

## Fix

`may_check_rows` includes it.

## Cost

After a write, it waits for one round trip.

## Test

The script, in `tests/regressions`.
