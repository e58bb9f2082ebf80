# An `IN` list had the wrong type in `VALUES` and with an aggregate (partly open)

## Found by

A lead of an independent model tester.

## Symptom

`0.1::real IN (outer.amount, 7)` in `VALUES`, or with `max(outer.amount)`, was false for an amount of 0.1. In
PostgreSQL 15 it is true.

## Cause

`VALUES` had no scope of its own, and [the earlier fix](new-in-list-ignores-outer-types.md) knew only columns.

## Fix

`VALUES` has a scope, and the aggregates of enclosing queries count as their columns. **Open, not attempted:** an
aggregate or window function of the same query that reads no column, such as `count(*)`.

## Cost

None.

## Test

`tests/sql/scripts/list_types.sql`. `tests/known_issues/in_list_ignores_type_of_count.py` is expected to fail.
