# Dropping a partitioned table took quadratic time

## Found by

An independent model tester, script `drop_of_partitioned_table_takes_quadratic_time.py`.

## Symptom

`DROP TABLE` with 2,000 empty partitions did not end within 45 s.

## Cause

Every stored expression of the database was parsed for each dropped table and index.

## Fix

The referenced ids are listed once for each statement. Only an object among them causes another listing.

## Cost

None. The time is still quadratic if an expression names each of the dropped objects.

## Test

The script, in `tests/regressions`.
