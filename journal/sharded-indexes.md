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
