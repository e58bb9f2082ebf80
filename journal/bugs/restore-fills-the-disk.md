# A restore needed twice the space, and a full disk then kept the node from starting

## Found by

The [restore of 200 GB](../decisions/large-run.md#restore).

## Symptom

During the verification, each node grew by half. After it, over 100 files were in `pages/damaged`, and nodes with a full disk never started.

## Causes

Both were reproduced with 110 MB per node, RocksDB's level and file sizes divided by 32, and a table that was dropped after the backup.

1. **One compaction rewrote the whole store.** RocksDB ingests a file into the lowest level above the keys that it overlaps. The page files
   were in the last level, so the first batch of redo, which spans every segment, entered the level above it. A compaction cuts its outputs so that
   none overlaps more than 1 GiB of the next level, but nothing cuts an ingested file. The verification's scan then found freed pages, and
   `SpaceReclaimer` compacted their range, with that file and so with everything under it.
2. **The outputs of an interrupted compaction were quarantined.** They look like the tables that a truncated manifest omits. The restored node
   replaces its process, and `kill -9` has the same effect. The quarantine is cleared only after a checkpoint, which needs space.

## Fix

1. A batch that spans segments carries its directory keys, as a checkpoint does. It then overlaps the previous batch, and enters a level above it.
2. Each compaction records its inputs and outputs. At the next start, the outputs are deleted if every input is listed and present.

| Option for the second cause | Verdict |
|---|---|
| Close the store before the process is replaced | It would not cover a crash |
| Delete every unlisted table if no listed one is missing | Unsafe. A truncated manifest can omit both an ingested table and the compaction that consumed it |
| Compare sequence numbers | The last level sets them to zero |

In the small reproduction, the largest compaction fell from all 16 files of the last level to 5, which is the scaled limit.

A node that was killed twice during compactions of a load quarantined one file each time before the fix, and none after it. With free space, it
deleted that file within 5 s, so an ordinary crash had no lasting leak.

A crash between a compaction's manifest write and the deletion of its inputs still leaves those in the quarantine, until the node has recovered.

## Tests

`PageDatabaseTest.LoadedRedoOfAllSegmentsDoesNotEnterTheLevelAboveTheLast` and `InterruptedCompactionTest`. A [restore of 519 GB](../decisions/large-run.md#the-run-with-500-gb) then needed no additional space.
