# WRONG-29: The JSON of a view's row lacks a column that was added later

## Found by

An independent model tester, script `replaced_view_json_omits_column`.

## Symptom

`to_jsonb(v)` in another view omitted a column that `CREATE OR REPLACE VIEW` had added to `v`.

## Cause

The columns that are hidden from `*` and from names were hidden from the whole row too.

## Fix

The whole row includes them.

## Cost

None.

## Test

`tests/sql/scripts/ddl_frozen_literals.sql`, against PostgreSQL.
