# An `IN` list had the wrong type in `VALUES` and with an aggregate

## Found by

A lead of an independent model tester.

## Symptom

`0.1::real IN (outer.amount, 7)` in `VALUES`, or with `max(outer.amount)`, was false for an amount of 0.1. In
PostgreSQL 15 it is true.

## Cause

`VALUES` had no scope of its own, and [the earlier fix](in-list-ignores-outer-types.md) knew only columns.

## Fix

`VALUES` has a scope, and the aggregates of enclosing queries count as their columns. An aggregate, window or
set-returning function of the same query counts as a constant if its arguments read no column, as with `count(*)`.

## Cost

None.

## Test

`tests/sql/scripts/list_types.sql`.
