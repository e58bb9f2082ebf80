# %TYPE took the type of a row or record variable

## Found by

An independent model tester, script `copied_type_names_row_variable.py`.

## Symptom

`table.column%TYPE` got the type of a composite parameter, and `record%TYPE` kept the row type of the first call. Both were regressions.

## Cause

The search matched a qualified name for every kind of variable, and the cached type was that of the value.

## Fix

A qualified name matches only a scalar, and a record gives `record`.

## Cost

None.

## Test

That script, in `tests/regressions`.
