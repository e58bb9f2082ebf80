# Repair at the disk's speed

Status: in use, but the pause now applies to each source apart ([large run](large-run.md#repair)). Without load it copies [320 to 353 MB/s](../../docs/benchmarks.md#outages-and-repairs) on four cores, against a target of 400.

All nodes ran on three shared cores of a busy machine, over loopback, with 1 GB per node in the OS cache. `dd` with a final sync
wrote 331 MB/s to the shared disk. The runs are of `benchmarks/outages.py`, and were not alternated.

## Problem

A page copy had one source and one request in flight. A backfill had no rate limit, and once raised the p99 to 3.2 s.
A copy of changed pages and an incremental backup read every page.

## An empty node, without load

| Change | MB/s | Bytes written per byte |
|---|---|---|
| Before, at its default limit of 64 MiB/s. An earlier run without that limit gave 58 | 61, 64, 64 | 3.6 to 4.9 |
| Five segments at a time, each from another replica; files of 32 MiB without directory keys, which enter the last level | 136, 202, 230 | 0.9 to 1.7 |
| Four threads build those files. The one write thread had used 2.4 s per GB | 221, 273, 279, 302, 354 | 0.9 to 1.1 |

Under load the node still writes 3.5 to 4 bytes per byte, probably because every file overlaps keys of a checkpoint.
Sending the sources' table files was not built: they mix segments, and would bypass the check of each page (D3).

## Write amplification beside commits

Nothing below was adopted. RocksDB ingests a file above every level that has a key in its range. Without commits, a copied file therefore
enters the last level. With them, checkpoints scatter redo over the whole store, and the file enters level 0.

A model replayed the copy of 14 GB in 16 segments through RocksDB alone, at 1/32 of every size, and waited for compaction after each file. Its
checkpoints have uniformly random keys, so it overstates the 2 to 5 bytes per byte of real nodes.

| Variant | Bytes written per byte, with 7% redo | With 0.01% |
|---|--:|--:|
| The current settings | 8.7 | 3.2 |
| Files cut at segment boundaries | 7.6 | 2.5 |
| No separate directory batches | 8.4 | |
| Level 0 compacted at 16 files, not 8 | 8.6 | |
| A base level of 512 MiB, not 128 | 8.3 | |
| 1 GiB, and 32 files | 6.2 | |
| Levels that grow 30 times, not 10 | 9.5 | |
| One segment at a time | 7.3 | |
| Copied files of four times the size | 7.3 | |

The last two levels cause three quarters of it, because scattered redo that moves down rewrites the copied pages under it. No setting
gains over 30%, and most would also change the compaction of commits.

| Option that could reach one byte per byte | Objection |
|---|---|
| `ingest_behind` | Leveled compaction does not keep the last level free. A history that a checkpoint has merged eagerly would also hide the copy under it |
| Store no redo of a segment until its sweep starts | T1 counts this replica as a holder of those entries |
| Copy first, and join the logs afterwards | The logs would have five replicas for the whole copy |
| Keep the redo of uncopied ranges under another key prefix | Feasible, and the next step. Reads, salvage, rollback and the origin scan would all need both keys |

Without load, the limit on four cores is CPU time. LZ4 compression on the new node takes a fifth of it, and the sources' scans a quarter.
Two segments at a time from each source gave 248 to 411 MB/s against 333 to 400 in five alternating runs, and 295 to 495 against 302 to 388 with zones
5 ms apart. It took 170 MB more memory, and was not kept.

## Yielding to commits

| Option | Verdict |
|---|---|
| A fixed rate | Too low when idle, and too high on saturated cores. It remains as an upper limit |
| Feedback from the commit latency | Not built. A node that has just started has no baseline, and does not see the writers' latency |
| While commits arrive, pause for three times each request's duration, less the round trip | Chosen. It adapts to the slowest resource without a baseline. A light load slows a repair as much as a heavy one |

Single runs at 1,500 regional commits/s. The p99 is the median of each second's value.

| Case | MB/s | p99 before, during | Worst second | Longest gap |
|---|--:|---|--:|--:|
| An empty node | 38 | 23, 24 ms | 54 ms | 42 ms |
| The same with a zone down | 48 | 22, 31 ms | 1,393 ms | 604 ms |
| A backfill of 498 MB | 31 | 25, 25 ms | 81 ms | 49 ms |

During that backfill of 1 MB entries, the five peers read 1,475 MB in all. That includes the reads of the load, and was not analysed.

## Reading only the changed pages

| Option | Verdict |
|---|---|
| The highest origins of each table file, or of each 1,024 pages | Not built. Random updates touch every file and bucket |
| The origin of each page in the version directory | Chosen (D6). About 4 more bytes per page and checkpoint |

The directory is only a lower bound, so a lost entry could hide a change from a backup. The directory floor covers that, and stores
of earlier releases, without a migration. With 1,013 MB of pages, an incremental backup read under 1 MB of them without changes, and
47 MB after 5,000 commits. A node that missed 120 MB beyond the retained log was up in 2.2 s, and its peers read 50 MB.

## Other changes

- **Reads across gaps (T5).** With different gaps in two zones and the third down, a replica borrows one page's history for each read.
  Storing it would not help, because a gap covers a whole segment. Gaps that alternate between the zones still need a copy first.
- **Salvage through cold logs.** `force-restart` reads every needed cold entry before it changes anything. A backfill used to give up
  after four refusals and a timeout, which lets the only holder delete its cold log. It now gives up only if a peer has the pages.
- **Bulk loads.** The log replicas measure a peer's lag, because a writer knows neither the retention nor the other writers' bytes.
  A load waits for at most 1 s per 16 MiB, so a slow replica cannot stop it. This ran only in the simulator.
