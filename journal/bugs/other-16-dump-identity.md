# OTHER-16: The dump added an identity twice

## Found by

An independent model tester, report `backup`.

## Symptom

`pg_restore` failed for a serial column that had become an identity.

## Cause

`pg_depend` chose the dependency type by the column.

## Fix

Only the sequence of the column's default is internal.

## Cost

None.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`.
