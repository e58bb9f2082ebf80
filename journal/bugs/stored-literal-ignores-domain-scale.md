# A stored literal beside an array of a domain lacked its scale

## Found by

An independent model tester, with `stored_literal_ignores_domain_scale.py`.

## Symptom

`array_position(weights, '1.25')` searched for 1.25 instead of 1.3 in a `CHECK` or generated column.

## Cause

The literal was stored with its original text, and a cast to the base type without a type modifier.

## Fix

Its text is that of the value after the type modifier.

## Cost

None.

## Test

`tests/regressions/stored_literal_ignores_domain_scale.py`
