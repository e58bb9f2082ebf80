# A re-execution repeated an explicit `nextval` before its `setval`

## Found by

An independent model tester, with `reexecution_repeats_explicit_nextval_before_setval.py`.

## Symptom

An insert with `nextval`, followed by `setval(s, max(id))`, lost to a load under `LOCK TABLE` and stored the id of that load.

## Cause

[The earlier fix](reexecution-before-own-setval-repeated-id.md) checked only column defaults.

## Fix

Only an explicit `nextval` in a statement that calls `setval` remains unchecked. If that statement stores the value, the id can still repeat:
`reexecution_repeats_nextval_in_setval_statement.py` is an expected failure. The log does not distinguish it from the reservation of a block of one value. No fix was attempted.

## Cost

A transaction that reserves a block with two statements gets `40001` if it is re-executed after a rival's `setval`.

## Test

The script, in `tests/regressions`. It fails without the fix.
