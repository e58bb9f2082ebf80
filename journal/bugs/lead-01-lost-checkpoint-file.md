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

A store could still drop a page and its directory entry, in separate blocks, without a checksum error. Each
bucket of the directory therefore numbers its own writes, and each batch stores their total. The store reads the
whole directory when it opens, and a deficit has the effect of a gap. A total of the listed versions was rejected:
copies and retries list a version twice, so it would take a read of each bucket in every batch.

What stays open is such a loss while the store is open, until the next start. No fault is known to cause it.
A check at each read of a bucket would have to track, for each bucket, which losses a salvage has explained. An
error there makes intact pages unreadable on all six replicas.

That check ran only when the store opened. `DirectoryCheckingReader` now compares every bucket that is read with the
write numbers in memory, and a deficit reopens the store. Comparing only the last number was rejected, because the next
write of the bucket would hide the loss. The total in memory also outlasts the reopening, in case the counters are lost too.

## Cost

One more key in each batch, and about 5 bytes in each write of a bucket. A start reads the directory, a few bytes
per page. A store that silently loses only directory entries now copies all its pages.

## Test

`tests/regressions/outdated_replica_loses_acknowledged_write.py`,
`PageDatabaseTest.SilentLossOfAnImportedFileIsDamage` and `LostDirectoryEntryTest`.
