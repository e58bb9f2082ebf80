# A shared advisory lock was granted beside an exclusive one

## Found by

A review of the lock queue, for the fix of [long queues](lock-waiters-starve-lock-holder.md). It was
reproduced only in the simulator.

## Symptom

A holder of a shared lock also took it exclusively. An exclusive waiter then gave up, and a shared waiter behind it,
on a lagging writer, was granted the lock.

## Cause

The upgrade goes ahead of the waiters. With a leaf boundary after it, the removal of the first waiter did not
depend on the upgrade, so a snapshot could have neither request.

## Fix

The removal of an exclusive request validates the leaves back to its predecessor.

## Cost

Such a release sometimes votes on one more page.

## Test

`NamedLockScenario.SharedWaiterDoesNotMissAnUpgradeWhenItsPredecessorGivesUp`
