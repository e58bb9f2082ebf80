# A re-execution skipped a `setval` inside the range of the winner

## Found by

An independent model tester, with `reexecution_keeps_range_of_overwritten_setval.py`.

## Symptom

The loser had set 20. The winner set 2, and reserved a range beyond 20. Both committed, and a default repeated id 20.

## Cause

[The earlier fix](reexecution-skipped-overwritten-setval.md) accepted any counter that was not behind the position, but reservations also advance it.

## Fix

A later generation is accepted only if a `nextval` of the transaction has preceded its `setval`, as in the reservation of a block.

## Cost

Any other re-execution of a `setval` gets `40001` after a rival's `setval` of that sequence.
That includes one to the same position, which 0.4.0 accepts: an independent model tester showed it with the expected failure `equal_setval_fails_reexecution.py`.

## Test

The script, in `tests/regressions`. It fails without the fix. `SequenceCacheTest.ReexecutionAfterRivalSetvalKeepsOnlyAReservedBlock` has both kinds of `setval`.
