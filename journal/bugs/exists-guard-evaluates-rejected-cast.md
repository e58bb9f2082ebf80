# The guard of a hash key evaluates a rejected cast

## Found by

An independent model tester, report `daily-use`.

## Symptom

`NOT EXISTS` failed with `22P02` on a row that an earlier condition rejected, or that had no match. It
was a regression of [the guard](exists-evaluates-guarded-cast.md).

## Cause

The guards were joined by `AND`, which continues after NULL, and included conditions that can fail
themselves.

## Fix

Each guard must be true before the next runs. A condition that can fail is a guard only in a semijoin,
and only after other guards. So a regular expression does not guard the key of `NOT EXISTS`, as in
PostgreSQL.

## Cost

None.

## Test

`tests/sql/scripts/guarded_subquery_columns.sql`.
