# A dump with a `regtype` literal did not load

## Found by

An independent model tester, report `backup`.

## Symptom

The name of an enumerated type in `public` was not found.

## Cause

Only `regclass` literals were qualified.

## Fix

`regtype` literals are too.

## Cost

None.

## Test

`test_dump_restores_definitions` in `tests/clients/test_pg_dump.py`.
