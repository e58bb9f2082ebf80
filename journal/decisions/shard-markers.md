# Deleting from another writer's shard

## Problem

An update of `updated_at` erased the old entry in the [shard](sharded-indexes.md) of the row's previous writer, often in its last leaf.
All commits of that writer are chained through that leaf, so one lost vote aborted the chain. The search for the entry was also a
validated read of other writers' leaves. The `services` mix collapsed on six writers.

## Options

| Option | Result |
|---|---|
| A stamp in every entry, which a marker names | Not built: it adds 13 bytes to each entry, and old entries have none |
| A count in the value of each entry | Not built: a placement checks a value only together with its leaf, which is hot |
| Parity: a key exists if its entries and markers are odd in number | Chosen. Entries keep their format, and only markers have stamps |

With parity, a marker cannot hide a later equal entry, and removing any two stored keys of one logical key is always right.
Markers have ranges of their own, so a restarted or surviving writer finds them without a scan of the index.

## Measurements

`services` on the simulated cluster, which charges nothing for CPU: six writers, 900 connections, scale 10, one run of 3 s for each cell,
without any other change to contention. Single runs near a collapse are rough.

| Markers for the entries in | p99 at 2,000/s, ms | Offered 4,000/s: commits/s | p99, ms | With `40001`, % |
|---|---|---|---|---|
| No leaf, as before | 38 | 833 | 2,204 | 24.9 |
| The last 4 leaves of a shard | 34 | 1,509 | 1,307 | 20.8 |
| The last 32 leaves (chosen) | 38 | 4,077 | 34 | 1.7 |
| Every leaf of another writer | 114 | 4,057 | 43 | 1.5 |
| The same, and compaction waits for no transaction | 37 | 3,968 | 48 | 1.5 |

A lookup opens 32 cursors instead of 16. On an overloaded machine, with two writers and 600,000 rows, its CPU time rose from 5 or 6 µs to
a median of 8.6 µs. Full scans, ascending loads and bulk deletes stayed within the noise, which was a factor of two.
A bulk load now searches its snapshot for each entry. For keys in random order on an uncached index, those waits do not overlap; that was not measured.

## What failed

- **Markers for every leaf made bulk deletes lose.** A large transaction added markers until it counted as large, and then had a private
  copy of the hot leaf of markers. Beside 100 updates a second of another row, 3 of 5 deletes of 90,000 old rows got `40001`, and none before.
- **Compaction failed a lone client,** which the reference model found. A transaction inserted an entry while compaction turned a marker into
  the same entry. A buffered transaction now changes a key that has a marker only by another marker.
- Two more losses were found by reading. Compaction changes the stored keys of a validated range, so ranges are compared as sets of logical
  keys. It also writes leaves that a migration has copied, so it waits for open transactions as merges do.
- The head of a queue fills with cancelled entries. A scan that steps over 300 in a row suspends the writer's markers for that index.
