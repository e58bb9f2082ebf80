# HANG-6: Writers that cannot commit block those that can

## Found by

Independent model testers, with the scripts below.

## Symptom

Beside a stalled disk and failed links, a healthy writer updated a row once in 8 s, or got `08007` for every schema change.

## Cause

The test for failed links counted every node that answered `sync_logs`, also one that neither voted nor appended. It ignored
log 0, so a writer opened one epoch after another, registered none, and never let its log be closed.

## Fix

`WriterHealth` counts the replicas that vote or append. A writer gives up its epoch if it lacks links to four voters that other
nodes reach, and starts no election if it lacks those to four appending replicas of log 0.

At first it also gave up without links to four appending replicas of its own log. One full disk beside failed links then stopped every writer,
although the unlinked replicas copy the entries (an independent model tester, `full_disk_and_failed_links_stop_all_writers.py`).
That now takes an entry that has timed out.

## Cost

A writer that gives up its epoch serves no reads either, even if every other writer lacks the same links.

## Test

In `tests/regressions`: `writers_without_votes_block_healthy_writer.py` and `unregistered_epoch_blocks_schema_changes.py`.
`FourLinkTest`
