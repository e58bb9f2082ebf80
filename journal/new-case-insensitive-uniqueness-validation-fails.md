# ActiveRecord cannot validate uniqueness with `case_sensitive: false` (open)

## Found by

An independent model tester, report `orm-clients`.

## Symptom

Every save of such a model fails with `42846 cannot cast type oid[] to oidvector`. PostgreSQL 15 saves the row.

## Cause

The adapter searches `pg_proc` and `pg_cast` for a function `lower` of the column's type. Its query needs that cast.

## Fix

No fix was attempted. `docs/clients.md` states the limit.

Do not add only the cast. Both catalogs are empty, so by its source the adapter would then compare with case, and
accept duplicates. It also needs `lower(text)` in `pg_proc`, and the casts to `text` in `pg_cast`.

## Test

`tests/known_issues/case_insensitive_uniqueness_validation_fails.py` is an expected failure.
