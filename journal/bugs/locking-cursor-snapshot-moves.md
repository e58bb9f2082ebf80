# A locking cursor saw a commit that was sent after its `DECLARE`

## Found by

A review of the fix of [a moving snapshot](repeatable-read-snapshot-moves.md).

## Symptom

With a slow sync round, the cursor returned a row that was inserted between two fetches, also under `READ
COMMITTED`.

## Cause

At its 257th leaf, the view moves to the sync point, which is the state when the round completes.

## Fix

A block that may write synchronizes before its snapshot, so its view never moves. A first fix, which made
the reply wait for the sync point, became unnecessary and was removed.

## Cost

At most one storage round trip per transaction.

## Test

`CursorSnapshotTest`
