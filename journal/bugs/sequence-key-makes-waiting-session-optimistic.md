# A one-shot insert of a `nextval` key gave `40001` to another waiting session

## Found by

An independent model tester, script `sequence_key_makes_waiting_session_optimistic.py`.

## Symptom

A block that had read a row got `40001` after a one-shot `REPEATABLE READ` transaction had updated that row and inserted such a key.

## Cause

Since [an earlier fix](waiting-update-stores-earlier-sequence-value.md), each execution gets a new value beside other users of the sequence, and so lacks the turn of its key.
After [8 claims](volatile-key-repeats-statement-forever.md), the transaction counted as one without turns, for all its rows.

## Fix

If only new keys lack their turns by then, those count as generated keys, which need none. The transaction keeps the turns of its other rows.

## Cost

It is still executed 9 times. Another transaction with an equal, uncommitted key gets `40001`, as it did before.

## Test

The script, in `tests/regressions`.
