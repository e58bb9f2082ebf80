# OTHER-15: The dump of a grouped view did not restore after `ADD COLUMN`

## Found by

An independent model tester, report `backup`.

## Symptom

PostgreSQL reported a column that must appear in `GROUP BY`.

## Cause

A common table, which has no primary key, hid the new column.

## Fix

Wildcards are expanded and names qualified instead. Common tables remain for natural joins and
whole-row references; if the result does not bind, the dump fails with `0A000`.

## Cost

None.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`.
