# A lock waiter slept up to 1 s past its lock_timeout

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Behind 40 shared holders, after 2,000 acquisitions, a `lock_timeout` of 50 ms took 1 s.

## Cause

The poll interval grows with the estimated distance to the front, and ignored the timeout.

## Fix

The remaining `lock_timeout` bounds the interval. A cancel or `statement_timeout`, which was noticed as
late, now ends the sleep. The estimate, which counted released requests, was [later removed](lock-waiters-starve-lock-holder.md).

## Cost

None.

## Test

`tests/regressions/lock_waiter_oversleeps_timeout.py`, `LargeBatchTest.DistantLockWaiterNoticesATimeoutAtOnce`
and `LargeBatchTest.ReleasedRequestsDoNotDelayAGrant`
