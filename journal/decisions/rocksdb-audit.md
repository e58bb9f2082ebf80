# Known RocksDB bugs

## Problem

Quorate links Debian 12's RocksDB 7.8.3. Directed tests hit three of its bugs: a scan that dropped the
rest of a level with an OK status, ingested keys that vanished under an older range tombstone (6 of 16
runs of a stress test with sizes divided by 512), and a segfault in incremental universal compaction
(6 of 8 runs).

## Options

| Option | Outcome |
|---|---|
| Vendor or download a current RocksDB | Not tried. It adds a long build or a second C++ runtime to a fresh machine, and the suspect loop of the segfault is still in version 11 |
| Plain universal compaction, with a snapshot held during ingestion | Passed the stress test in 24 of 24 runs, but needs room for a second copy of the data, and snapshots have a bug of their own (9.10 below) |
| **Stay on 7.8.3: leveled compaction, no range tombstones, no snapshots** | Chosen. The stress test passed 24 of 24 runs with erasures and 8 of 8 bulk loads. It writes half as much again in a bulk load ([measured earlier](rocksdb-settings.md)) |

## Audit

The release notes from 7.9.0 to 11.13.0 were read against what the store uses: file ingestion, merge
operands, forward iterators with an upper bound, point reads, partitioned indexes and Bloom filters,
the LRU cache, LZ4, leveled compaction, `CompactRange`, `DeleteFilesInRange`, `SstFileReader`, read-only opening and
`ldb unsafe_remove_sst_file`. It uses no memtable, WAL, column family, `MultiGet`, prefix extractor,
asynchronous I/O or option marked experimental.

| Fixed in | Bug | What the store does |
|---|---|---|
| 7.10 | Level 0 is misordered when ingested files and memtables overlap in sequence numbers | It writes no memtable |
| 7.10 | Ingestion races with `CompactRange` that changes levels | Not used |
| Later (seen in the source) | A failed read of its first block makes ingestion take a file for empty | It [reads the file from memory](../bugs/ingestion-read-error.md) |
| 8.6 (a feature) | Checksums do not cover a block's position or the footer, and compaction does not count its keys | The [version directory](page-damage.md) notices the missing keys |
| 8.7 | A read error in the first block of a level's later file is ignored by scans and compactions | Scans set `ignore_range_deletions`, which bypasses that code. In 7.8.3, compaction reports the error. Both have a test |
| 8.7 | A range tombstone makes an iterator forget a read error | The same option. The store writes no range tombstones |
| 8.7 | A hang after a write stall, with no compaction scheduled | Ingestion does not stall, and the store waits only for a running compaction |
| 8.9 | Recovery from a failed flush races with closing | It never flushes data |
| 9.0 | Universal compaction can return older data for an ingested key | Leveled compaction |
| 9.5 | After a failed manifest write, the valid manifest can be deleted | Its file system [keeps that manifest](../bugs/lead-03-full-disk-deletes-files.md) |
| 9.5 | Recovery from a failed manifest write races with ingestion, and fails an assertion | It disables that recovery, and reopens |
| 9.5 | `SeekForPrev` misses keys with partitioned prefix filters | Not used |
| 9.9 | Files of failed compactions stay open | The store reopens after a failed write |
| 9.10 | Compaction drops a key under a snapshot with sequence number 0 | It takes no snapshots, and orders its reads instead |
| 10.9, 11.0 | Range tombstones leave invalid file metadata | It writes none |
| 11.1 | Round-robin compaction omits input files | It keeps the default priority |
| 11.6 | Closing a read-only instance deletes files of a concurrent writable one | It opens read-only only while closed |
| 11.12 | A hang or memory corruption after a failed consistency check of the manifest | Not avoidable, and needs another bug first |

`experimental::SuggestCompactRange` went with the range tombstones. A segment is now erased by dropping
the files inside it and writing point tombstones for the remaining keys.

`ignore_range_deletions` is deprecated since 10.2. From 8.7 on it is not needed.

## A wrong guess

The first test of compaction over a damaged block saw no error, which looked like the 8.7 bug. Nothing
was lost: ingestion had left the intact block in the cache, and compaction read it from there.
