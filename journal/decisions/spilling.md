# Statements within a memory limit

## Problem

A sort, hash table or buffer failed with `53200` at 512 MiB. Index builds inside a transaction and
table rewrites held every entry in a `btree_map`, with no limit at all.

## Design

These were chosen by reasoning; the alternatives were not built.

**Everything falls back to one external sort.** Partitioned hashing would be faster, but needs
recursion for skewed keys, and its own code in four operators. Instead, a full hash table stops
taking keys, and the rows of other keys are sorted. A hash join becomes a merge join. Operators that
only need a sequence of rows use a `RowStore`. Both write blocks through `SpillFile`.

**The limit is per statement.** PostgreSQL's is per operator, so it does not bound a statement. With
one shared limit, an operator could be left with nothing, so each may always hold an eighth.

**Files are unlinked at once.** No error, cancellation or crash needs code to remove them.

## Measurements

All are single runs on a shared machine with a load average of 50 to 150. Growth of the writer's peak
resident set for 5,000,000 generated rows with a 32-byte key, in one process, in this order. The
allocator keeps memory between statements, so the later rows understate it.

| Statement | `work_mem = 16MB` | Written | `work_mem = 4GB` |
|---|---|---|---|
| Sort | +27 MiB, 8.2 s | 333 MiB | +547 MiB, 8.2 s |
| `GROUP BY` | +4 MiB, 10.5 s | 652 MiB | +484 MiB, 10.4 s |
| `DISTINCT` | +17 MiB, 12.1 s | 438 MiB | +80 MiB, 10.2 s |
| Join | +4 MiB, 11.6 s | 524 MiB | +329 MiB, 13.0 s |

Peak resident set of a writer with a 64 MiB cache and both limits at 16 MB, for a table of 3,000,000
rows of 150 bytes: 56 MiB idle, 174 MiB after one `INSERT` of all rows, 205 MiB after `CREATE INDEX`,
and **789 MiB** after `ADD PRIMARY KEY`.

A self-join of 300,000 rows with `work_mem = 1MB`, where PostgreSQL with two parallel workers took
180 ms:

| Change | Median ms |
|---|---|
| Each 4 KiB block is handed to a worker thread | 1,750 in a profile, 820 in the benchmark |
| Writes are coalesced, and cached blocks are read with `RWF_NOWAIT` | 593 |
| The result is sorted back into the left input's order only if the plan relies on it | 362 |

## Partitioned joins

The merge join stayed at a third of PostgreSQL's speed, with a flat profile. It was replaced by 64 hash
partitions per level, in the operator that joins in memory. Skew needs no fallback: a partition whose rows
all have one hash is read in sequence, which the row store can do from a file.

| Change | Best of five, ms | PostgreSQL |
|---|---|--:|
| Partitions instead of two sorts; 200,000 rows | 319 became 225 | 96 |
| A write to a temporary file overlaps with the next block; 300,000 rows, together with the per-row changes in [interfaces](interfaces.md) | 276, 183 became 228, 157 | 115 |

## Not done

The existing pages that a transaction changes or locks stay pinned in the cache, which is the 789 MiB
above. The check at bind (W1) compares their versions with the cache's. To let go of the images, the
cache would have to follow the version of a page that it does not hold. The bound remains 262,144
pages.
