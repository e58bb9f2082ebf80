# WRONG-10: Two `WITHIN GROUP` aggregates return one value

## Found by

An independent model tester, report `queries`.

## Symptom

Two percentiles over different subqueries gave the same result.

## Cause

The binder remembered a pointer into a temporary copy of the syntax. The next copy had the same
address, so the two subqueries compared equal.

## Fix

`SubquerySource` holds the node by value, which shares ownership of its query.

## Cost

None.

## Test

`tests/sql/scripts/shared_subqueries.sql`, which is compared with PostgreSQL.
