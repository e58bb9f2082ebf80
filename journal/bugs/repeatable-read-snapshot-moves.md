# A REPEATABLE READ snapshot moves after the first query

## Found by

An independent model tester.

## Symptom

With a slow sync round, a block saw a commit that was sent after its first query had returned.

## Cause

At its 257th leaf or first untracked read, the view moved to the sync point if the earlier reads were
unchanged there. That point is the state when the round completes.

## Fix

Except under `READ COMMITTED`, the view moves only within a first statement that writes or locks. Later reads
are compared with the sync point by key. An error from an untracked scan, such as that of `ADD CHECK`, is
confirmed in the same way.

Locking cursors needed [another fix](locking-cursor-snapshot-moves.md).

## Cost

A block that reads much, misses a recent commit and then writes gets `40001`, as a small one does. Not
measured.

## Test

`TransactionLimitTest.RepeatableReadKeepsTheSnapshotOfItsFirstQuery`,
`TransactionLimitTest.FailureOfAStaleUntrackedScanIsNotConfirmed`
