# Damaged and forgetful page stores

## Problem

On any checksum error, a node deleted its page store and copied it again. One flipped bit in a different
block on each of six nodes lost 6 or 7 of 16 segments, and one redo record that did not apply made all
six delete everything. An unreadable sector was never repaired.

The opposite fault was trust. A source whose scan silently ended early produced a "complete" copy, and
an absent page was an empty leaf, so a table of 90,000 rows counted 5,872.

## Evidence of silent loss

| Option | Why not |
|---|---|
| Read each page from several replicas | Three replicas may be bad, so it takes four reads per cache miss |
| A checksum per segment, summed over the committed records | It is checked only by a full scan, so reads are wrong until the next scrub. A node that skipped entries cannot compute it |
| The newest version of each page | It misses a lost version in the middle, which looks like a log that is not applied yet |
| A count of records per page | Retried checkpoints and copies repeat records, and a count is not idempotent |
| **The set of stored versions of each page, as runs, under other keys** | Chosen |

These were compared by reasoning. The directory is a set, like a history, so a checkpoint merges it
without reading anything, off the commit path. It is a lower bound, so a store of 0.1.0 is valid without
one, and scans fill it in. Its keys sort before the pages, because the known bug drops the end of a level.

It cannot show the loss of a page together with its own entry. For that, the writer does not believe one
replica that an allocated page is absent, and each replica compares its pages with the next one. A ring
reads every page twice per pass; random peers would leave a replica unchecked in a third of the passes.

## Getting rid of a damaged block

RocksDB cannot compact past a damaged block, and has no call that removes an arbitrary file.

| Option | Why not |
|---|---|
| Keep the old store and fill a new one | Twice the space, and hours per terabyte for one block |
| `RepairDB` | It puts every file in level 0, and the sequence numbers of ingested files are only in the manifest |
| `DeleteFilesInRange` | It skips level 0, and takes every intact file inside the range |
| **Remove the file with `ldb`'s command, and ingest its readable entries as merge operands** | Chosen. Histories are sets, so their age does not matter |

With one flipped bit in a 64 MB file, a node was closed for 0.4 s, lost three pages, and had them back
40 ms later. A mocked `EIO` took the same time.

A damaged manifest could be rebuilt and trusted, since every table has checksums. But a missing table
would go unnoticed, so every page then needs a peer's confirmation. With six damaged manifests nobody
can give one, and the operator decides.

## Cost

Six storage nodes with 100 MB each ran 25 s of freight, alternately before and after, on a machine so
overloaded that throughput varied from 5,600 to 8,500 commits/s. The change includes leveled compaction.

| | Before | After |
|---|---|---|
| Event loops, µs per commit | 93, 105, 104 | 102, 114, 101 |
| Store threads, CPU seconds | 8.9, 10.0, 8.4 | 11.4, 10.8, 10.2 |

## Mistakes

- The comparison joined outdated pages into ranges across the pages that the peer had not listed. With each
  page intact on one replica only, that replica marked its good copy as damaged, and no repair could finish.
- Erasing a segment in steps could have looped: each step's `DeleteFilesInRange` drops the previous step's
  tombstones. Found by reading; all tombstones now go in one batch.
- Damage can bring back an older checkpoint, which may list a segment that was erased since. The
  directory of an erased segment therefore stays, at a few bytes per page.
- The first scripted tests of lost pages lost nothing: the previous checkpoint's redo was still in memory.
