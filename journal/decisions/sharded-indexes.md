# Indexes on time

## Problem

Every insert into an index on the current time goes to its last leaf, so all writers take turns on
one page. The goal was to keep 70% of the throughput that the workload has without such an index.

## Options

1. **An ordinary index.** The contention scheduler commits a group of transactions per turn.
2. **A key range per writer.** Keys start with the inserting writer's slot. Reads find the non-empty
   ranges by seeking and merge them. A delete tries its own range first, then the others.

Hashing the row key into a few ranges was considered and not built. A delete would find its entry at
once, but each range would still be written by every writer.

## Measurements

Six writers and six storage nodes on one 32-core machine, 900 clients, `quorate bench load --scale 5`,
then `run --mix regional --seconds 6` with the three variants in turn and `scan_events` truncated
before each. The index is on `scan_events (scanned_at)`. Compilers ran at the same time (load average
79 to 94, falling during the last two runs), so only large differences mean anything.

| Variant | Commits/s | p99, ms |
|---|---|---|
| No index | 22,530; 21,079; 23,885 | 86; 86; 79 |
| `shard_by_writer = on` | 19,389; 20,890; 35,888 | 95; 89; 48 |
| `shard_by_writer = off` | 6,621; 6,384; 13,139 | 444; 397; 186 |

In the two rounds with a steady load, the sharded index kept 86% and 99% of the throughput, and the
ordinary one 29% and 30%. The cost to reads was not measured.

## Decision

Shard by default when the leading column is a timestamp or a date and the index is not unique. A
unique index cannot be sharded, because equal keys must meet on one leaf to conflict. The type is only
a guess at whether values ascend, so an index can override it either way.

## After row placement

Row placement ended the `40001` errors on index leaves, so we expected it to make sharding and the
splitting of index leaves unnecessary. **That was wrong.** A placement that loses a vote is repeated,
and aborts its writer's chain, so writers still need leaves of their own.

Each rule was switched off by itself. Six writers on one machine of 8 cores, zones 1 ms apart, scale 5,
300 clients in a closed loop, two alternating runs of 5 s. The hub and counter classes were one-shot.

| Without | Application mix, commits/s | With `40001`, % | `inserts`, commits/s | Decision |
|---|---|---|---|---|
| Nothing | 10,117; 9,384 | 1.4; 1.5 | 13,875; 9,105 | |
| Sharding | 4,528; 3,896 | 2.1; 2.4 | 4,626; 3,012 | Kept |
| Splits after lost votes | 6,347; 5,130 | 2.0; 2.3 | 4,285; 3,466 | Kept |
| Only those of non-unique indexes | 6,646; 4,868 | 2.0; 2.1 | 6,099; 4,614 | Kept |
| Dividing leaves into eighths | 10,034; 6,724 | 2.7; 3.2 | 11,713; 10,478 | Kept: it halves the errors, for three times the splits |
| Counting a moved index entry as one row | 10,526; 8,157 | 1.4; 1.5 | 12,153; 11,763 | Removed |

Updates across writers are the subject of [shard markers](shard-markers.md).
