# A page copy filled its disk

## Found by

An independent model tester, with `page_copy_fills_disk.py`.

## Symptom

A node whose disk was three quarters full copied the pages that it had missed, filled the disk, and neither voted nor caught up again.

## Cause

The copy ignored free space. Copied versions are stored beside the old ones until a compaction, which needs space too.

## Fix

The page store refuses a load that could leave less than `disk_reserve_mb`, or 4 GiB, and `PageTransfer` repeats it. The refusal starts a compaction of
the whole store, if that fits. One that frees too little is repeated with a growing pause, and then includes the last level: a node that has just started
collects no version for its first seconds.

In one run by hand, a node with 3.0 GB of pages, 2.2 GB free and a reserve of 1.3 GB paused its copy of 3.0 GB, and finished it after 25 s.

| Option | Result |
|---|---|
| Pause at the whole reserve | Rejected without code. A node with 14% of a terabyte free would never fill a small gap |
| Compact each batch's range while space is short | Rejected without code. A sparse batch can span most of a segment |
| Erase a segment before its copy | Rejected without code. Its old pages can be the only ones left after further losses |

## Cost

A node with too little space for a compaction waits for an operator, but keeps voting. Batches below 1 MiB and backfills are not limited.

## Test

`RocksDbStoreTest.LoadBelowTheMinimumFreeSpaceFailsAndCompactsTheStore`, and `tests/regressions/page_copy_fills_disk.py`, which needs root.
`page_copy_waits_for_disk_reserve.py` simulates the free space instead, and so never skips. Release 0.4.0 fails it.

The script first retained 16 MiB of log. Reading that took about 45 MiB for the WAL and a checkpoint, and so used the reserve although no page was copied. It now
retains 1 MiB, and also requires that the copy ends once the disk has grown. The build without the fix still fails it.

The regression script retains 1 MiB of each log instead of 16, so that only the copy needs space. With 16 MiB, the log entries alone use the reserve. A second reader
showed that this remains, so the original workload is the expected failure `log_catch_up_uses_disk_reserve.py`.

In that workload, the node took 20 MiB for its WAL and 17 MiB for a checkpoint, and left 22 of the reserved 32 MiB. That is about twice `log_retention_mb`. No fix was made:

| Option | Result |
|---|---|
| Refuse entries within the reserve | Rejected without code. A node votes only once it has read them, so a nearly full disk would count as a failed node |
| Delete the spare WAL files | Rejected without code. They are at most 256 MiB, and let the WAL continue on a full disk |
