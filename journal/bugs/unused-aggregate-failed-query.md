# An unused aggregate or window column failed a query

## Found by

Independent model testers, script `unused_aggregate_fails_query.py`.

## Symptom

A query of a view failed with `22P02` for a column that it did not read. So did the `ORDER BY` of an `EXISTS`.

## Cause

Column pruning removed only assignments.

## Fix

It also removes the aggregate and window calls that are unused and not volatile. An `EXISTS` drops its outermost `ORDER BY`, `DISTINCT` and plain `GROUP BY`.

## Cost

None.

## Test

`tests/sql/scripts/unused_computations.sql`, and the script in `tests/regressions`.
