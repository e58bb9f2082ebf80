# DATA-13: A write with a split passes as a pure split

## Found by

An independent model tester, report `large-transactions`.

## Symptom

Two writers of one row both committed, and an index kept the entry of a deleted row.

## Cause

One new version, a changed link and equal entries were taken for a background split. A transaction that locks
a row, or changes and restores it, and also splits the leaf leaves the same.

## Fix

A background split repeats its `TruncatePage` operation, which changes nothing, and a page that applies this
redo remembers it in memory. Only such a split, or a merge, is exempt from conflicts. No format changes.

Removing the exemption was rejected: each contention split would fail every open transaction on its leaf.

## Cost

A split counts as a write if the page was fetched as an image afterwards, or if a writer of an earlier release
made it. Not measured.

## Test

`SkipLockedTest.SplitDoesNotHideAWriteThatItsTransactionUndid`,
`SkipLockedTest.SplitByTheLockHolderDoesNotHideItsLock`
