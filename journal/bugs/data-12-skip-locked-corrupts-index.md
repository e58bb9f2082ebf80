# DATA-12: A SKIP LOCKED commit corrupts an index

## Found by

An independent model tester, report `histories`.

## Symptom

A timestamp index, or one that was being built, kept the entry of a row that a worker had deleted.

## Cause

For a row under a named lock, the placement compared the value instead of the leaf's version. An equal value
does not show that the row's index entries are unchanged, and the reads that had located them were not
compared.

## Fix

If the leaf of such a row has changed, the placement compares every point read, which includes
those that locate index entries. A placed erase that misses an entry of the snapshot is a conflict too. `ROLLBACK TO` now
ends the exemption of the rows whose locks it releases. A transaction on private leaves now compares a row
before it locks it.

The first fix compared ranges too. A tester showed that workers with a subquery on their queue then fell from
225 commits per second to 1.

A rival that restores the row and its index entries, or only locks the row, needed
[another fix](plain-lock-misses-skip-locked-holder.md).

## Cost

A worker whose first statement also looks up rows that others change gets `40001` more often. Not measured.

## Test

`SkipLockedTest.ConflictsWithAMoveOfTheRowsIndexEntry`,
`SkipLockedTest.WorkersWhoseFirstStatementScansTheQueueAllCommit`,
`SkipLockedTest.UnbufferedTransactionSkipsAChangedRowButNotItsOwn`,
`PrivateStateTest.RollbackEndsTheIsolationOfAKey`
