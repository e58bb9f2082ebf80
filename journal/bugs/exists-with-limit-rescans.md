# `EXISTS (... LIMIT 1)` takes quadratic time without an index

## Found by

An independent model tester, report `sql-clients`.

## Symptom

Over 20 s for 100,000 rows, against 0.06 s without the `LIMIT`.

## Cause

Only a subquery whose root is a filter becomes a join.

## Fix

The binder removes a positive constant limit that has no offset, and the statement cache no longer
replaces that literal by a parameter. `LIMIT $1` still runs the subquery for each row.

## Cost

Statements that differ in that literal do not share a plan.

## Test

`tests/regressions/exists_with_limit_rescans_table.py`. `tests/sql/scripts/subqueries.sql` has the
limits that must stay.
