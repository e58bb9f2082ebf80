# A re-execution skipped a `setval` that the winner had overwritten

## Found by

An independent model tester, with `reexecution_skips_overwritten_setval.py`.

## Symptom

Two loads locked one row, inserted explicit ids and called `setval(s, max(id))`. The loser had set 3, the winner then set 2, and both committed. The next default repeated id 3.

## Cause

A re-execution or replay does not apply a logged `setval` again, and compared only its position with that of the new call.

## Fix

`confirm_pending_assignment` also runs for a repeated `setval`. It fails with `40001` if the counter has a later generation and is behind the position.
A second application could give out values twice. A rival's `setval` beyond the position is no conflict for [the reservation of a block](reexecution-kept-range-of-overwritten-setval.md).

## Cost

Such a re-execution reads the counter once for each call, and its client has to retry.

## Test

The script, in `tests/regressions`. It fails without the fix.
