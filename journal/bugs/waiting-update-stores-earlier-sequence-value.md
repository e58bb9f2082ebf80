# A one-shot `UPDATE` that had waited stored an earlier sequence value

## Found by

An independent model tester, script `waiting_update_stores_earlier_sequence_value.py`.

## Symptom

`SET version = nextval('s')` stored 1 over the holder's 2.

## Cause

A re-execution repeated the values of the execution before the wait.

## Fix

In a waiting session, an explicit `nextval` after a row lock repeats its value only if nobody has reserved another
since, as with `CACHE 1`. The turn of an inserted key does not count, because a new key would need another turn.

## Cost

Such a re-execution takes one more round trip, and can skip values.
A key from such a value needs a new claim in each execution; see [its bug](sequence-key-makes-waiting-session-optimistic.md).

## Test

The script is in `tests/regressions`.
