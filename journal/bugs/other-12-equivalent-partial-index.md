# OTHER-12: An upsert misses an equivalent partial index

## Found by

An independent model tester, report `applications`.

## Symptom

`ON CONFLICT ... WHERE status NOT IN (...)` failed with `42P10` after `pg_dump` had printed the
predicate as `<> ALL`.

## Cause

The condition had to repeat the predicate.

## Fix

`implies_condition` decides comparisons of one expression with constants, by testing each constant
and the values beside it. It does not reason about `OR`.

## Cost

None.

## Test

`tests/sql/scripts/partial_index_arbiters.sql`, which is compared with PostgreSQL.
