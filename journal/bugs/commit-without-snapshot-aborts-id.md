# The id of a committed transaction was reported as aborted

## Found by

An independent model tester, report `lock-fixes`. No release has this bug.

## Symptom

`txid_status` gave `aborted` after a timeout in an advisory lock, `ROLLBACK TO` and `COMMIT`.

## Cause

Since [savepoints survive a failed snapshot](timeout-discards-savepoints.md), a block could commit without
a transaction in which to record its id.

## Fix

Such a commit takes a snapshot first.

## Cost

None.

## Test

`FailedSnapshotTest.CommitWithoutASnapshotRecordsTheTransactionId`
