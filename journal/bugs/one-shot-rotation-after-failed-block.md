# A one-shot rotation repeated ids after the session's block had failed

## Found by

An independent model tester, report `commit-order-fixes`.

## Symptom

A table rotation in a block got `40001` for an outdated sequence value. The session then ran it as one query string, and
an insert committed between its `nextval` and its first schema change. The new table repeated the ids of that insert.

## Cause

The commit omits the [comparison of the counter](one-shot-rotation-misses-insert.md) in a strong re-execution, which
it recognized by a nonzero `uncached_transaction_count`. The failed block had left that count at 1 too.

## Fix

Each such failure sets the count to 2, and the end of its transaction decrements it. Only 2 means a re-execution.

## Cost

After a re-executed one-shot transaction, the next one that uses the sequence reserves new values, as after a failed block.

## Test

`tests/regressions/one_shot_rotation_after_failed_block.py`
