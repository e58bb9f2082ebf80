# The change feed

Status: in use. Small transactions miss the cost target of 10%, and 40,000 commits/s has not been measured.

## Problem

Billing and tracking feed a warehouse, and polling `id > last_seen` saw 439 of 1,795 rows. Consumers speak PostgreSQL's logical
replication, which needs one total order, byte positions, and a snapshot at a position. Quorate has 16 logs, no sequencer, and redo without keys.

## Where the changes are kept

| Option | For | Against |
|---|---|---|
| Decode the redo of the retained logs | Commits pay nothing | `EraseEntry` and `PatchValue` have no key, so decoding needs the old page versions and each page's tree. Emptied records, no-op attempts and spills of aborted transactions must be filtered. Logs are kept in memory and in cold logs that are "discarded when space is short", so a slot would need a new durable retention rule |
| A logical section in the log entry | No further page per commit | The same retention problem. A large transaction's changes exceed an entry. Entry bytes would commit without votes |
| One tree per writer, keyed by a counter | Little code | Every commit of a writer shares the last leaf, so each lost vote costs the others a no-op round. A transaction on private leaves at an old snapshot always loses there. Counters commit out of order, so a reader must track gaps. Trimming erases each entry |
| **Lanes:** a chain of leaves for each commit in progress | No conflicts and no chains. A lane commits in order. Trimming frees whole leaves. Savepoints, spills, re-execution, backups, repair and durability come with the pages | One more page version per commit. A reader polls every lane |

None of the first three was built. They were rejected by reading the commit path.

## The order

| Option | Result |
|---|---|
| A Lamport clock with a watermark per writer | Needs heartbeats from idle writers, and waits for a dead one. A snapshot is no prefix of that order, so the initial copy would need its own mechanism |
| The position of the log entry | Exact, but unknown when the record's bytes are voted on |
| **Batches:** commit the list of the records that a snapshot adds, and sort only within it | Any snapshot can become a boundary, which is the initial copy. It waits for no other writer |

Within a batch, the key is the sum of the applied snapshot and a submission number. Three points took a second attempt:

- Taking the key at the end of the execution is wrong after a rebase: another thread can insert and delete a key in between, and the subscriber then gets a
  duplicate. The key is patched into the record under the writer's lock, at each submission.
- A speculation (W9) shows a commit that the writer has not applied. So records hide their redo from rivals, and a record that may follow
  a speculation waits and is executed again. Hot published rows thus change writers one commit round later. Carrying the key in turn notices would avoid that.
- A one-shot `TRUNCATE` used to discard concurrent writes without seeing them, which a subscriber could then apply after it. A published table is now locked or frozen.

## Smaller choices

- Table descriptions are stored once per version, by the schema change that makes them, and never removed. A change names its version and
  holds the stored row bytes, so a commit encodes nothing.
- A published table is recorded even without a slot. Otherwise the first slot would have to be a schema change of every table.
- `test_decoding` shows only published tables, because others must cost nothing.
- A slot's owner is a writer epoch, as for named locks. Its history id is the cluster id and the checksum of the forced restarts.

## Measurements

`benchmarks/change_feed.py`, with two writers, six storage nodes, the clients and the consumer saturating the same two cores of a busy machine. The profile
of the compiler predated the feed. Medians and ranges of five alternating runs of 4 s, in commits/s:

| Mix | Unpublished | Published | Published and followed | p99 lag |
|---|---|---|---|---|
| `regional`, 200 clients | 10,319 (9,180-13,603) | 8,708 (8,110-8,839) | 5,294 (4,051-7,846) | 143-380 ms |
| `services`, 100 clients | 1,377 (1,236-2,272) | 1,264 (1,201-2,053) | 1,176 (1,090-1,866) | 107-151 ms |

Three of the followed `regional` runs coincided with a RocksDB compaction. In a `perf` profile of followed writers, streaming took 3.9% of the samples, appending records 2.4%,
recording rows 0.7% and maintenance 0.6%. Most of the cost is the lane's page version, in the commit pipeline and on the storage nodes. To lower it,
the commits of one log entry would have to share a page version, or a small record would have to travel in the entry.

A PostgreSQL 18 subscription followed 30 clients on six writers with three SQL threads each, while a zone or two to three writers were killed every 6 s. In two runs with
131,119 transfers and 18 such failures, all 1,514 samples of the subscriber's invariants held, and the tables ended identical.
