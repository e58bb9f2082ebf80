# A hashed `EXISTS` evaluates a guarded cast

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

`EXISTS (... WHERE c.kind = 'post' AND p.number = c.target::int)` failed with `22P02` on a row of
another kind. With `LIMIT 1` it had worked until [that form became a
join](exists-with-limit-rescans.md).

## Cause

A hashed join computes the key of an outer row before its other conditions.

## Fix

The key of a semijoin or antijoin is NULL for a row that a condition on that row alone rejects.

## Cost

Those conditions are evaluated again for a row with a match.

## Test

`tests/sql/scripts/guarded_subquery_columns.sql`.
