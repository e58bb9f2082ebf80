# WRONG-22: `ROLLBACK TO` released an earlier cursor's row locks

## Found by

An independent model tester, report `transactions`.

## Symptom

Two open transactions got the same job from `SKIP LOCKED`.

## Cause

`SAVEPOINT` looked up the session's locks before it buffered the cursor, which acquired the first
ones, and so stored a count of 0.

## Fix

It looks them up afterwards.

## Cost

None.

## Test

`SavepointLockTest.KeepsTheRowLocksOfAnEarlierCursor`
