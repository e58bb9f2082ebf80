# An upgrade broke a `CHECK` with `ROW(a) BETWEEN 1 AND 2`

## Found by

An independent model tester, script `upgrade_breaks_check_with_row_between.py`.

## Symptom

Every write of the table failed with `42883`. No release had this bug.

## Cause

[The fix of `BETWEEN`](record-syntax-differed.md) followed PostgreSQL, which rejects that text. Release 0.4.0 took a row of one field for its value.

## Fix

A row constructor is one value only beside a composite value.

## Cost

None.

## Test

`tests/regressions/record_syntax_differs.py`.
