# `ROW(composite) BETWEEN` of 0.4.0 failed with `42804`

## Found by

An independent model tester, with `row_between_other_composite_fails.py`.

## Symptom

Such a `CHECK` rejected every row after the upgrade, and did not restore.

## Cause

The one field was compared with the bounds, as that release did, only if the types were identical.

## Fix

That also happens if the field is a record, and the row as a whole is not comparable with the bound.

## Cost

None.

## Test

`tests/regressions/row_between_other_composite_fails.py`
