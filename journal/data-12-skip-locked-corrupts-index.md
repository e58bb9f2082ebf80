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

If the leaf of such a row has changed, the placement compares every read except the `SKIP LOCKED` search, as
it does under replay. A placed erase that misses an entry of the snapshot is a conflict too. `ROLLBACK TO` now
ends the exemption of the rows whose locks it releases. A transaction on private leaves now compares a row
before it locks it.

A rival that restores the row and all that the holder read, or only locks the row, still does not fail the
holder: rows have no versions. The result equals that of running the holder second.

## Cost

A worker whose first statement also reads rows that others change gets `40001` more often. Not measured.

## Test

`SkipLockedTest.ConflictsWithAMoveOfTheRowsIndexEntry`,
`SkipLockedTest.UnbufferedTransactionSkipsAChangedRowButNotItsOwn`,
`PrivateStateTest.RollbackEndsTheIsolationOfAKey`
