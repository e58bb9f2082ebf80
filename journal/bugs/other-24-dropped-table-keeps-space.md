# OTHER-24: `DROP TABLE` does not return disk space

## Found by

An independent model tester, report `large-transactions`.

## Symptom

A page store of 409 MB still had 374 MB 70 s after its only large table was dropped.

## Cause

From reading: a tombstone is a small merge operand, and RocksDB compacts by size. Tombstones therefore reach
the last level only after other writes.

## Fix

Each scan of the page store measures the bytes that merge to tombstones, and a background thread compacts a
file once they reach a quarter of its size. The scrubber scans every page, so this needs no record of the
dropped tables, and also works after a restart or a long snapshot. Those compactions also merge values without
operands, which a compaction during such a snapshot leaves behind.

## Cost

The space returns within one pass of the scrubber, which takes longer in a large store. A scan merges each
value once more.

## Test

`RocksDbStoreTest.ScanFreesTheSpaceOfValuesThatMergeToAFewBytes`.
