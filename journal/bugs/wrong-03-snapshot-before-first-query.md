# WRONG-3: the statement after `SAVEPOINT` or an advisory lock used an old snapshot

## Found by

An independent model tester, report `transactions`, and also `histories`.

## Symptom

The first query after `BEGIN; SAVEPOINT`, or a `READ COMMITTED` statement after an advisory lock,
missed a commit of any age, and the transaction committed.

## Cause

Both took a snapshot without counting a statement, and `renew_snapshot` took a count of 0 to mean
that the snapshot was new.

## Fix

`SAVEPOINT` takes no snapshot: earlier savepoints are created in the transaction when it gets one.
`renew_snapshot` has no shortcut. Each query of a `READ COMMITTED` batch of plain queries now gets a
snapshot too.

## Cost

Such a batch takes one round trip per query, as a block does. Not measured.

## Test

`SnapshotChoiceTest.SavepointTakesNoSnapshot` and `EachQueryOfAReadCommittedBatchGetsASnapshot`
