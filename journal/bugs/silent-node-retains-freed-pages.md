# While a node is down, storage keeps every overwritten large value

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

With one of over six storage nodes down, or a writer, page stores grew at the write rate for up to 30 minutes.

## Cause

Both failures retain an old snapshot. S7 keeps the successor of its version, which for a later page is the
first, full revision, even once the page is freed.

## Fix

The first fix only ended the snapshot for a silent storage node after `log_retention_mb` of redo.

A snapshot needs only the origin of that successor. Once the next version that a snapshot can read is empty or
freed, compaction replaces the successor by a *stub* without contents. A read that would need a stub fails with
`72000`, and a merge prefers a peer's full revision. An empty redo could not serve as the stub, because it
would apply, and so yield a wrong page.

## Cost

About 10 bytes for each freed page while the snapshot lasts. Earlier builds cannot read a stub, so the protocol
version rises.

## Test

`FreedPageHistoryTest`, `tests/regressions/{stopped_writer,silent_node}_retains_freed_pages.py` and
`NineNodeSalvageTest.VersionsForASilentNodeAreCollectedBeyondTheLogRetention`.

The script for a silent node failed now and then, with 27 MiB against a limit of 25. It killed the node before the first
collection of the others, until which they keep every version for it, so the result depended on the write rate. It now waits
10 s before the kill. Six runs then ended at 1 MiB, and the limit is 15 MiB. An independent model tester checked that
change, report `last-review`.
