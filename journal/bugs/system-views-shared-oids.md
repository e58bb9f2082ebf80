# Two pairs of system views shared an OID

## Found by

Independent model testers, script `system_views_share_oids.py`.

## Symptom

`\d pg_stat_statements` listed the columns of `pg_available_extensions` too.

## Cause

The ids are constants in several files.

## Fix

`pg_get_keywords` and `pg_available_extensions` have new ids, and `SystemObjects::add_table` asserts that each is unique.

## Cost

None.

## Test

The script in `tests/regressions`.
