# `last_value` ignored a `setval` after the snapshot, or conflicted with it

## Found by

An independent model tester, report `promise-record`.

## Symptom

`setval(s, greatest(last_value, n))` moved a sequence backward. With validated reads, every retry got `40001`.

## Cause

The counter was read in the client's transaction, but `setval` commits independently.

## Fix

The newest counter is read, without validation. A read-only transaction keeps that of its snapshot if it is further
ahead, because a dump must continue after its rows.

## Cost

None.

## Test

`SequenceCacheTest.LastValueIs*` and `SequenceCacheTest.TransactionSeesItsOwnSetvalWithoutAConflict`.
