# `pg_dump` omitted `ONLY` from a view

## Found by

An independent model tester, with `dump_omits_only_of_partitioned_table.py`.

## Symptom

After `ADD COLUMN`, the dumped view returned the rows of all partitions.

## Cause

The rewrite that hides new columns deleted the keyword, which had no meaning before partitions.

## Fix

The keyword stays, and moves into the subquery that replaces its table.

## Cost

None.

## Test

`tests/regressions/dump_omits_only_of_partitioned_table.py`
