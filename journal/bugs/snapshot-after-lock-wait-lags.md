# A block wrote on a lagging snapshot after waiting for an advisory lock

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

`UPDATE 0` committed for a row that another writer had acknowledged before the lock was released.

## Cause

A regression of the fix of [OTHER-7](other-07-failure-without-rival.md), in no release. The snapshot after the
lock relied on the sync round before the wait.

## Fix

That snapshot synchronizes too.

## Cost

One more round trip while the lock is held.

## Test

`CurrentWriteTest.SnapshotAfterAnAdvisoryLockIsCurrent`
