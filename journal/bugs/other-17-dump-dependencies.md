# OTHER-17: The dump created a table before a relation that it names

## Found by

An independent model tester, report `backup`.

## Symptom

`pg_restore` reported a missing relation.

## Cause

`pg_depend` listed only a default's first sequence.

## Fix

It lists every relation in defaults, generated columns, checks and indexes.

## Cost

None measured.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`.
