# Repair at the disk's speed

Status: in use, but the pause now applies to each source apart ([large run](large-run.md#repair)). The target of 400 MB/s per node has not been shown.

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
