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

The first fix numbered only checkpoints, so the loss of a file with copied pages still went unnoticed. Every
batch now has a number, except a restore's batch of pages, whose directory entries are in another. Batches are
written one at a time, so that a failed one leaves no gap.

A file that a compaction wrote cannot vanish in this way: without its manifest record, RocksDB misses the
input files and reports that.

What stays open is a store that drops a page and its directory entry, in separate blocks, without a checksum
error. Finding that at the read would take a second replica's answer for every page.

## Cost

One more key in each batch.

## Test

`tests/regressions/outdated_replica_loses_acknowledged_write.py` and
`PageDatabaseTest.SilentLossOfAnImportedFileIsDamage`. `SilentLossOfAPageAndItsDirectoryEntryIsDamage` is an
expected failure.
