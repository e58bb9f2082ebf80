# A lock holder's function mixed two catalogs

## Found by

An independent model tester, script `lock_holder_mixes_two_catalogs.py`.

## Symptom

A cursor's function read a value of a new enum type, and then compared it wrongly or failed.

## Cause

After a lock, only the function's table query gets a newer snapshot and catalog. Its rows then reach expressions of the older one.

## Fix

Such a query gets `40001` if the catalogs differ and it returns a record or a user type.
That failed a cursor after any unrelated change, as a tester's `cursor_function_fails_after_unrelated_schema_change.py` showed. For a user type, a type must now
have changed.

## Cost

That error.

## Test

That script, in `tests/regressions`.
