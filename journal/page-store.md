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

## Private page copies instead of buffered rows

The starting design buffers row writes and turns them into redo at bind. Since any change to a
written leaf is a conflict, the result of bind always equals the transaction's own edit of the leaf
that it read. Editing a private copy gives the same result without a second traversal and without
merging a write buffer into every cursor. The copy then becomes the cached version.

## Codec

Protobuf and FlatBuffers were considered for messages. Both need generated types beside the ones
that the state machines use. Boost.PFR derives an encoding from plain structs in about 150 lines, and
redo stays a view into the received buffer. The price is that a changed struct is a new format version.
