# A parameter's DEFAULT NULL is discarded

## Found by

An independent model tester, script `null_parameter_default_is_discarded.py`.

## Symptom

A call without the argument failed or ran another overload, and a logical backup did not restore the function.

## Cause

`format_default` returns an empty text for NULL. That suits a column, but marks a parameter as required.

## Fix

A parameter stores `NULL`. A routine that an earlier release created has lost the information, and must be created again.

## Test

`tests/regressions/null_parameter_default_is_discarded.py`
