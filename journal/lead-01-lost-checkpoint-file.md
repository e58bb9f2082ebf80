# LEAD-1: A replica that silently lost a table file made the cluster lose a write

## Found by

An independent model tester, report `core-histories`.

## Symptom

With one checkpoint's record cut out of a RocksDB manifest, the replica served an old page, and a write on top
of it was lost everywhere.

## Cause

A page version and its directory entry are in one batch, so both vanished.

## Fix

Each checkpoint also lists its number in the directory. A gap in those numbers, when the store opens, makes
every page damaged until peers have supplied it.

The silent loss of a file with copied pages, or of two files that hold a page and its directory entry after a
compaction, is still found only by the background comparison.

## Cost

One more key in each checkpoint.

## Test

`tests/regressions/outdated_replica_loses_acknowledged_write.py`.
