# Extending a shared turn crashed the writer

## Found by

An assertion in the mixed seeds of the simulator, after the fix of HANG-15. No release has this bug.

## Symptom

4 of 700 seeds failed in `ContentionScheduler::extend_ticket`.

## Cause

A one-shot transaction inherited the `SplitTracker` of its connection's large interactive loser.

## Fix

It inherits none, and only an exclusive turn is extended.

## Cost

None.

## Test

`RetryReservationTest.OneShotAfterALoserWhoseLeafWasSplitGetsItsTurn`
