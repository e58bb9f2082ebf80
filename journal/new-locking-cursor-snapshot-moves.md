# A locking cursor saw a commit that was sent after its `DECLARE`

## Found by

A review of the fix of [a moving snapshot](new-repeatable-read-snapshot-moves.md).

## Symptom

With a slow sync round, the cursor returned a row that was inserted between two fetches, also under `READ
COMMITTED`.

## Cause

At its 257th leaf, the view moves to the sync point, which is the state when the round completes.

## Fix

While a query is unfinished and the view can move, the reply waits for the sync point.

## Cost

At most one storage round trip per transaction.

## Test

`CursorSnapshotTest`
