# A timeout just after a grant failed the statement but kept its lock

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

With strong reads, `pg_advisory_lock` got `57014`, and the session held the lock.

## Cause

The wait for the new snapshot, or for the turn of a retry, was interrupted after the statement had completed.

## Fix

That cancellation is ignored, and the next statement takes the snapshot.

## Cost

The transaction is then not replayed.

## Test

`FailedSnapshotTest.TimeoutAfterTheGrantOfALockDoesNotFailItsStatement`
