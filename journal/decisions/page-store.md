# Pages as mergeable histories

## Problem

A replica must apply committed redo off the commit path, serve a page at any live snapshot, collect
old versions, and catch up from peers after the log has been truncated. Updates hit random pages of
a data set far larger than memory.

## Options considered

| Option | Why not |
|---|---|
| Page images, with redo in memory back to the oldest snapshot | One long query makes memory grow with the write rate. Each update reads and writes 8 KiB |
| One key per (page, version) | One memtable insertion per record on each of six replicas, and reads become range scans |
| **One key per page; the value is a set of revisions** | Chosen |

These were compared by reasoning, not measured.

A checkpoint writes one merge operand per changed page, without reading the page. Compaction folds
operands into an image. Because a history is a set, the logs can be applied in any order, a copy
from a peer can be fuzzy, and copies from several peers combine.

Each revision names the entry that wrote it, so "snapshot too old" is decided per page, from the
history itself. The collection horizon is therefore only a hint: it need not be durable, monotonic or
agreed between replicas.

## Images of busy pages

Compaction folds a history only when it reaches the run with the page's image, and that happens less
often as the database grows. Until then every read of a busy page decodes all its operands: 1,600
updates per second are about 4 MB a minute. A checkpoint therefore reads and rewrites a page whose
version passes a multiple of 256. That adds an image per 256 updates, about as many bytes as their
redo. The problem was found by reading the code, and the gain was not measured by itself.

## Busy pages under a long snapshot

With one snapshot held while a row got 3.9 million updates, every version stayed, and reading the row
sorted them on the event loop: no commit for 1.2 s. One run each, on a busy machine:

| Change | Read at the old snapshot | Slowest other commit meanwhile |
|---|---|---|
| Build pages on the store's reader threads | 2,770 ms | 1,600 ms |
| **Also collect the versions between the listed long snapshots** | 1.9 ms | 13 ms |

The first was expected to suffice. Why commits still waited was not established; the writer repeats a slow
read at every replica, so it multiplies the work.

Only a series of more than 4,096 versions is collected, and 1,024 stay at each end, because page loads
and `cluster verify` read just beside a registered snapshot. A writer lists 32 snapshots, and every
version after the last stays.

## Eviction

Second-chance eviction gave a scanned page the same protection as a busy one. S3-FIFO as published
does too, here: a scan touches each page three times (prefetch, wake-up, read), which counts as reuse.
So accesses count only after a further 1/32 of the capacity has been admitted. The price is that the
last pages admitted before a scan are unprotected unless they are used during it; the first version
of the unit test failed on that. The policy was tested for this property only. Its hit rate was not
compared with second chance on a cluster.

## Private page copies instead of buffered rows

The starting design buffers row writes and turns them into redo at bind. Since any change to a
written leaf is a conflict, the result of bind always equals the transaction's own edit of the leaf
that it read. Editing a private copy gives the same result without a second traversal and without
merging a write buffer into every cursor. The copy then becomes the cached version.

## Codec

Protobuf and FlatBuffers were considered for messages. Both need generated types beside the ones
that the state machines use. Boost.PFR derives an encoding from plain structs in about 150 lines, and
redo stays a view into the received buffer. The price is that a changed struct is a new format version.
