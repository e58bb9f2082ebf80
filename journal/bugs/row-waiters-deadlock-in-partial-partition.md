# Waiters for a free row blocked each other in a partial partition

## Found by

An independent model tester, script `row_waiters_deadlock_in_partial_partition.py`.

## Symptom

While zones a and c could not reach each other, no session got a row for which both had asked.

## Cause

Claims were relayed, but the notices were not. So the younger writer never learned that its grants were contested.

## Fix

`RowTurnNotice` and `RowQueueReply` are relayed too.

## Cost

A relay carries those messages during a partition.

## Test

The script is in `tests/regressions`.
