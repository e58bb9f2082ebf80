# A retry that waited for an advisory lock stalled the holder, or never committed

## Found by

Independent model testers, scripts `retry_reservation_deadlocks_with_lock_holder.py` and `retry_loses_during_long_lock_wait.py`.

## Symptom

A retry updated a row and waited for a lock whose holder wrote the same page. The holder's commits took 1, 2, 4 and then 8.6 s.
A retry whose wait took over 2 s, or that had taken another lock before, lost in every attempt.

## Cause

The holder waited for the reservation to expire. That time counted towards the duration of the attempt, and the next reservation lasts twice as long.
[The early request](fixed-snapshot-loses-to-lock-holder.md) had a fixed timeout, and was made only for the first lock of a transaction.

## Fix

At most 0.5 s of an attempt's waits for advisory locks count towards its duration. A longer wait needs no reservation, because the early request now
covers it: its timeout is twice the longest wait of the losers, and it follows the advisory locks that they had taken before, in their order.
An unused early request is released before any wait for another lock, instead of before any request.

## Cost

The holder can still wait for one reservation, about 1 s plus twice the retry's other time. A transaction that follows two such losses and is no retry can wait for up
to twice as long as they did, and at most 2 minutes per lock. A `READ COMMITTED` retry no longer gets a reservation that outlasts its wait. So it can keep losing if it waits over 1 s
for another key each time, or needs over 2 s to reach the lock.

## Test

The two scripts and `retry_waits_for_second_advisory_lock.py`, in `tests/regressions`.
