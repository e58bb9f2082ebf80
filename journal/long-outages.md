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
