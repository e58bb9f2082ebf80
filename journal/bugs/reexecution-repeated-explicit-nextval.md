# A re-execution repeated an explicit `nextval` before its `setval`

## Found by

An independent model tester, with `reexecution_repeats_explicit_nextval_before_setval.py`.

## Symptom

An insert with `nextval`, followed by `setval(s, max(id))`, lost to a load under `LOCK TABLE` and stored the id of that load.

## Cause

[The earlier fix](reexecution-before-own-setval-repeated-id.md) checked only column defaults.

## Fix

An explicit `nextval` is checked too, unless its statement calls `setval`. That `setval` is then exempt only if it reserves a block:
it must skip a value after the last `nextval`. This fixes `reexecution_repeats_nextval_in_setval_statement.py`, where one statement stores
the value and calls `setval(s, max(id))`.

With `setval(s, max(id) + 1)` the id can still repeat, because the log does not distinguish it from a block:
`reexecution_repeats_nextval_before_higher_setval.py` is an expected failure. A complete fix needs the plan to record whether `nextval` is an argument of `setval`.
The exemption cannot be limited to statements without tables: `ReexecutionAfterRivalSetvalKeepsOnlyAReservedBlock` requires it for an `UPDATE`.

## Cost

A transaction that reserves a block with two statements, or a block of one value, gets `40001` if it is re-executed after a rival's `setval`.

## Test

The script and `reexecution_repeats_nextval_in_setval_statement.py`, in `tests/regressions`. Each fails without its fix.
