# The victim of an advisory lock deadlock got `40001`

## Found by

An independent model tester, script `advisory_deadlock_reports_conflict.py`.

## Symptom

With waiting, a statement that had waited for a changed row and then closed a deadlock got `40001` instead of `40P01`.

## Cause

`confirm_failure` took the deadlock for an error on the data, found the changed row, and replaced the error.

## Fix

A deadlock shows no data, so it is not confirmed.

## Cost

None.

## Test

That script, in `tests/regressions`. It fails without the fix.
