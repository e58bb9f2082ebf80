# A truncated manifest undid a repair or a salvage silently

## Found by

An independent model tester, from reading the code.

## Symptom

With one byte cut off its manifest, the store opened without the repaired keys, and reported no loss.

## Cause

RocksDB takes a truncated record for an interrupted write. That undid the last ingestion, but not the
removal of the damaged table or of the record of its keys.

## Fix

The store reopens after a salvage, and before it deletes that record. That starts a new manifest, whose first
state includes the repair.

## Cost

Reads wait for one more opening of the store.

## Test

`RocksDbStoreTest.TruncatedManifestDoesNotUndoA{Salvage,Repair}Silently`.
