# Indexing, verifying and loading large tables

Status: in use. Measured up to 9 million rows and 1.3 GB, in single runs on three busy cores.

## Problem

At 2 TB, an index build, a dump or a verification outlasts the 30 minutes for which a snapshot was kept. An index
needed 210 GB on one writer's disk, and a writer's death lost all of it. Loads with a unique index on random values
fetched a leaf many times for each row once it exceeded the cache.

## Snapshots

Storage already keeps only one version of a page for each old snapshot. So the age limit now applies only while a node
is below its disk reserve. An idle transaction can therefore double the stored data, down to that reserve.

## Index builds

| Option | Result |
|---|---|
| Divide the index keys, and scan the table for each part | Quadratic for a fixed disk. Not built |
| Maintain the index first, and backfill in row order | A random leaf for each row. Not built |
| A sorted run for each range of rows, stored in the volume | Chosen for large tables. Doubles the network traffic: 3.4 GB against 1.7 for 9 million rows |
| The same runs in memory | Chosen up to 16 million rows: 1.5 GB |

The runs also replace the file of loaded entries: the repair sorts a range again and compares it with its run.
Runs have different snapshots, so a unique key in two of them is a duplicate only if both rows have it at the merge.

Verification compares sums of hashes, in 16,384 buckets, and sorts only the buckets that differ, so it still names rows.
A foreign key and a verification need one snapshot, which no other writer can open. They are parallel but start over.

With a writer cache of 64 MiB, and the earlier figure in parentheses:

| | 0.9 million rows | 9 million rows |
|---|---|---|
| `CREATE INDEX`: writer CPU, s | 0.5 (0.5) | 7.2 (9.9) |
| Network, MB | 152 (162) | 1,507 (1,735) |
| Temporary files, MB | 0 (0) | 0 (169) |
| Peak memory of the writer, MB | 275 (280) | 464 (623) |
| Verification: writer CPU, s | 0.2 (0.2) | 5.2 (5.4) |
| Temporary files, MB | 0 (0) | 0 (108) |
| 100,000 random inserts afterwards: network, MB | 79 (116) | 128 (839) |

The smaller table fits the cache, so CPU time grows more than tenfold between the two. The last row is the gain of
leaving a tenth of each leaf free.

Ranges come from internal pages. After one `INSERT` of 8 million rows into a table that was not empty, a build took 16 s
of CPU and 181 MB of temporary files. The likely cause is that the separators were not yet posted, which makes one range very large.

The merge is the serial part. Of 1.6 to 1.9 s for 5 million rows on four cores, the parallel sort takes 0.3 to 0.5, the merge 0.8 to 1.3, and the
second scan 0.2. The six replicas use about half of all CPU time, and no function of the writer over a tenth of its share. Prefetching the runs, with fewer
copies and interrupt checks for each entry, cut the merge's CPU time from 0.65 to 0.87 s to 0.56 to 0.63. The elapsed time did not visibly change.
Parallel merges of key ranges were not built: they would conflict on the parents, and a build resumes after its last key.

## Loads

| Change | Before | After |
|---|---|---|
| Together: prefetch 128 rows ahead, hold a placement's leaves, and do not read an inserted key's old leaf again. `bench load --mix application --scale 4`, caches of 8 MiB | 1,656,000 fetches, unfinished after 45 s | 64,000 fetches, 15 s |
| Stream no spilled redo. Network bytes per page byte, six writers, `large-application`, at different scales | 9.9 | 6.4 to 7.2 |
| Four spills in flight, for networks with long round trips | Not measured | |
| [Adopted later](large-run.md#loads): a list of spilled pages per slot. Re-executions in 349 batches of twelve loaders with disjoint ranges, on six writers | 577 | 288 |

Loaders that share a unique index on random keys place their batches in turn. These are CPU seconds of
`bench load --mix application --scale 5 --connections 2 --step rows`, in two alternating runs:

| Change | Placement | Elapsed |
|---|---|---|
| None | 2.7, 2.8 | 7.3, 5.3 |
| No search of the row buffer for each inserted key, unless the transaction has erased one. It was two fifths of the placement. Measured together with [fewer repeated placements](bulk-loading.md) | 1.5, 1.4 | 5.6, 3.8 |
| An insertion into the row buffer reuses the position of the preceding search | No gain in the execution. Not kept | |

In three later pairs of `benchmarks/bulk_loads.py`, it took 4.8 to 5.9 s against 5.0 to 7.3, because four cores were saturated. A third of the remaining placement
searches each inserted key from the root, to check that it is absent. The sorted insertion that follows could report that instead.

Each byte still goes to storage twice, with the vote and with the log entry.

## Growth over a tenfold range

Single runs of `large-application`, with the time and the peak memory of each command:

| Files per node | `bench load` | `backup` | `restore` |
|---|---|---|---|
| 59 MB | 6.4 s, 204 MB | 2.4 s, 421 MB | 2.0 s, 461 MB |
| 572 MB | 38 s, 212 MB | 4.5 s, 1,038 MB | 9.4 s, 1,115 MB |

## Zstandard in the last level

Two nodes for each setting, in one load of 1,291 MB:

| | Files, MiB | CPU, s |
|---|---|---|
| **LZ4** | 403, 403 | 10.7, 10.7 |
| Zstandard 1 | 341, 341 | 15.4, 15.0 |
| Zstandard 3 | 325, 327 | 17.0, 17.0 |

It saves 15 to 19% for 40 to 60% more CPU, so LZ4 stays. Not all files had reached the last level, so a larger store
would save more. Reads were not measured.
