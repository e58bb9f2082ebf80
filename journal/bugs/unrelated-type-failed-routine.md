# An unrelated type failed the query of a routine

## Found by

An independent model tester, with `unrelated_type_fails_routine_with_enum_argument.py`.

## Symptom

Under `READ COMMITTED`, a function with an enum or row argument got `40001` after any concurrent `CREATE TYPE`.

## Cause

[The check of its input types](routine-compares-rows-of-two-catalogs.md) compared the lists of all types.

## Fix

`may_type_differ` compares only the type and those that it contains.

## Cost

None.

## Test

The script, in `tests/regressions`.
