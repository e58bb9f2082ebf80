# ActiveRecord cannot validate uniqueness with `case_sensitive: false`

## Found by

An independent model tester, report `orm-clients`.

## Symptom

Every save of such a model failed with `42846 cannot cast type oid[] to oidvector`. PostgreSQL 15 saves the row.

## Cause

The adapter searches `pg_proc` and `pg_cast` for a function `lower` of the column's type, with
`proargtypes = ARRAY[...]::oidvector`. That cast was missing. Both catalogs were empty too, so with the cast alone the
adapter would compare with case, and accept duplicates.

## Fix

`pg_cast` lists the five casts to `text` that PostgreSQL has for the supported types. `pg_proc` lists their functions
and `lower(text)`. The rows have PostgreSQL's OIDs, so pg_dump omits them as built-in objects.

`ARRAY[...]::oidvector` is accepted as an operand of `=`. Elsewhere it still fails, because its value starts at index 1
in PostgreSQL, and every `oidvector` starts at 0 here.

## Cost

None.

## Test

`tests/regressions/case_insensitive_uniqueness_validation_fails.py`, and `tests/sql/scripts/client_reflection.sql`,
which compares the adapter's query with PostgreSQL for 23 column types.
