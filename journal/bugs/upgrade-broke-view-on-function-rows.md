# An upgrade broke a view that combines the rows of two functions

## Found by

An independent model tester, script `upgrade_breaks_view_on_function_rows.py`.

## Symptom

A `UNION` of two row types failed with `42804`, and so did `pg_dump` and a logical restore. No release had this bug.

## Cause

[The row of a function got its composite type](record-syntax-differed.md) under syntax version 1 too, so that the dump of a usual view would need no option.

## Fix

Under version 1 it is a `record` again. A dump names the version only if the view would fail or have other values without it.

## Cost

None.

## Test

`tests/regressions/view_keeps_syntax_version.py`, which needs no binary of release 0.4.0.
