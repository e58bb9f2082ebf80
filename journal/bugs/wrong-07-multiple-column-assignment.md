# WRONG-7: `SET (a, b) = (SELECT ...)` stores columns of different rows

## Found by

An independent model tester, report `queries`.

## Symptom

With `LIMIT 1` and no total order, a row got one courier's id and another's name.

## Cause

The subquery was bound, planned and run once for each column, and the copies chose different
indexes.

## Fix

The subquery is bound once. The reference that is evaluated first runs it, and the others read its
row. Volatile subqueries, which were refused for this reason, now work.

## Cost

None.

## Test

`tests/sql/scripts/shared_subqueries.sql`, which is compared with PostgreSQL.
