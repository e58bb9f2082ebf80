# LEAD-3: On a full disk, RocksDB deleted a table file or manifest that it still needed

## Found by

An independent model tester, from RocksDB's release notes. Random `ENOSPC` errors then reproduced it.

## Symptom

After a failed sync, the store lacked a table or its manifest, so all its pages counted as damaged. Disks tend
to fill together, and no replica can repair the others if all six are affected.

## Cause

RocksDB 7.8.3 takes a manifest write whose sync failed for one without effect, and deletes the new files.

## Fix

The store's file system does not delete the manifest that `CURRENT` names, nor the table that is being ingested.

A tester once saw an abort in RocksDB's `filename.cc`. It did not recur in about 60,000 writes with random
errors. The store now disables the automatic recovery that the release notes blame for such an abort.

## Cost

A failed batch keeps its space until the store reopens.

## Test

`RocksDbStoreTest.FailureOfAnySyncLosesNothing`. The abort has none.
