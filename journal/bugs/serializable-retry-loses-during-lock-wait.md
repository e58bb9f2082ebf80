# A retry never got its advisory lock first if its session held another

## Found by

An independent model tester, script `serializable_retry_loses_during_lock_wait.py`.

## Symptom

A `SERIALIZABLE` transaction that updated a busy row and then waited for an advisory lock lost in every attempt.

## Cause

[The early request](fixed-snapshot-loses-to-lock-holder.md) was made only for a session without other locks, to rule out a deadlock.

## Fix

Session locks no longer prevent it. The two losers have already waited for that lock while they held them. If the early request is the victim of a deadlock, it is only withdrawn.

## Cost

If the next transaction is no retry, its early request can still give `40P01` to a session that holds that lock and waits for one of the others. A wait of over 2 s needed [a later fix](retry-reservation-deadlocks-with-lock-holder.md).

## Test

The script, in `tests/regressions`.
