# A `DELETE` of a locked batch of two rows deleted the whole table

## Found by

Two independent model testers, reports `sql-clients` and `promise-record`.

## Symptom

With `WITH batch AS (SELECT ... LIMIT 2 FOR UPDATE)` read from a correlated subquery, the statement changed
every row. A condition or a sort outside such a table also reduced the rows that it locked, so write skew
committed.

## Cause

The planner inlined a common table with a locking clause. It then ran for each outer row, and skipped the rows
that the statement had already changed.

## Fix

Such a table is always materialized, as in PostgreSQL. An outer sort no longer passes a locking clause of a
subquery.

## Cost

Such statements lock the rows that PostgreSQL locks, which can be more than before.

## Test

`tests/sql/scripts/volatile_sources.sql`, `RowLockingTest.OuterConditionDoesNotNarrowTheLocksOfACommonTable`,
`RowLockingTest.OuterSortLocksAllRowsOfALockingSubquery`
