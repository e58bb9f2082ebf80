# Commits during long outages and repairs

Timings are rough: single runs on four shared cores of a busy machine, over loopback.

## Problem

With a write quorum up, commits stopped once a page copy outlasted `max_log_bytes`. With a copy throttled to 2 MB/s,
both "a zone is down and an empty node copies" and "a zone returns and another node dies" committed 1,070 MB, and then
failed every write until the copy ended. T1 needed four replicas without a gap, or reports from all six, and the log was
in memory. A node that missed 256 MiB of log also had all its pages scanned, 1,093 MB for 1 MB of changes, and each
further gap restarted that scan.

## Options

| Option | Outcome |
|---|---|
| Keep T1, and page the log out to the WAL files | Not built. Commits would still stop, when the disk fills. The old entries would be needed for safety, so R2, L5, the handover and damage detection would all need asynchronous reads. WAL frames mix the logs, and small ones are mostly padding |
| T1 counts replicas with gaps, and a skip extends the one gap of a segment | Unsafe. `truncation_gaps/without_T2_SEPARATE` shows it: a replica is counted for the entries after its gap, a second skip makes it forget them, and the three other holders are lost |
| **T1 counts replicas with gaps, and each gap is kept** | Chosen. 520,482 states pass. The existing copy rule suffices, because the entry after the longest prefix always has a holder whose earlier gaps end within that prefix. The checkpoint already had a vector of gaps, so its format is unchanged |
| T1 also requires three complete replicas | Not built. Every quorum could then serve reads at once, but commits would stop when a zone fails while another catches up |
| A returning node fetches the old entries in order | Not built. It could not vote until it had them all, so a failure during that time would stop commits |
| **It skips, votes, and backfills the gap** | Chosen. Page histories merge in any order, so the records go through the ordinary redo buffer, and each checkpoint saves the progress |

With the new T1, the entries on disk are only an optimization. The cold logs therefore have no retry, no repair and no
part in a log's restart, and give way to the pages when space is short. They have no index in memory: each block names
its frame, and a read is a binary search of about 12 blocks. A healthy cluster writes none.

The price of the new T1: if every complete replica of a segment fails while the others have gaps, reads of that segment
wait for a backfill or a copy. Before, commits would have stopped earlier instead.

## Three later changes

| Change | Why | Gain by itself |
|---|---|---|
| Entries for a silent peer become cold beyond 4 MiB | A wrong guess: that reading 256 MiB from memory was quick. A node does so before it votes | A zone returns, and another node dies 1 s later: the slowest commit took 1.4 s instead of 4.1 s. Peers use 460 MB instead of 650 |
| A fetch carries only the requester's records | With 24 nodes, a lagging node received 185 MB more than its peer | Not measured by itself |
| Busy pages are copied first | Versions above a gap cannot be collected, and each checkpoint rewrites a busy page's history | In simulation, under 500 stored revisions after 2,000 updates, instead of 2,000. A real run of 90 s showed nothing: the growth of its disk writes, first taken for this effect, remained, and matches the compaction of the copied pages |

The first change at first applied to every silent peer. That would have broken the salvage from survivors with different
logs, which must erase entries that are still in memory. It now needs a peer with the same groups, so it rarely applies
with more than six nodes. With 12, the slowest commit in the same test took 2.0 s.

## Results

| Case | Before | After |
|---|---|---|
| A zone is down, and an empty node copies at 2 MB/s | Commits stop after 1,070 MB | 1,900 MB committed when the run ended, with 270 MB of log in memory |
| A zone misses 330 MB, and another node dies 5 s after its return | Commits stop after 1,070 MB | The zone is complete by then |
| A node misses 120 MB of log, with 1.27 GB of pages | 19 s; a peer reads 1,093 MB | 0.9 s; the peers read 144 MB |
| A node pauses for 8 s in every 24 | No net progress in two minutes | Complete within 4 s of each pause |
| A zone is away for 10 minutes at 3,000 commits/s, with 0.8 GB per node. Another node dies 2 s after its start | Not run | Longest gap between commits 148 ms. A peer's memory stayed at 284 to 360 MB. 903 MB missed, 1,075 MB read per node, complete after 12.6 s. All 1.97 million acknowledged commits were present |

In the last run, eight processes saturated the four cores during the backfill, and the p99 rose to 3.2 s for 17 s.
Backfills and page copies have since been made to [yield to commits](repair-speed.md).

## Reads while replicas catch up

The new T1 let a third and fourth replica get a gap after only `log_retention_mb`, if the cold logs were small. When the last two
complete replicas then failed, reads stopped for 54 s, although the previous release served them. So unless the cold logs can
hold `max_log_bytes`, a node applies the old T1 until its logs are halfway to that limit. Beyond it, commits still come first.
`reads_fail_while_all_replicas_catch_up.py` failed 5 of 5 runs without this.
