# HANG-6: Writers that cannot commit block those that can

## Found by

Independent model testers, with the scripts below.

## Symptom

Beside a stalled disk and failed links, a healthy writer updated a row once in 8 s, or got `08007` for every schema change.

## Cause

The test for failed links counted every node that answered `sync_logs`, also one that neither voted nor appended. It ignored
log 0, so a writer opened one epoch after another, registered none, and never let its log be closed.

## Fix

`WriterHealth` counts the replicas that vote or append. A writer gives up its epoch if it lacks links to four of them that other
nodes reach, and starts no election if that holds for log 0.

## Cost

None measured.

## Test

In `tests/regressions`: `writers_without_votes_block_healthy_writer.py` and `unregistered_epoch_blocks_schema_changes.py`.
`WriterHealthTest.WriterWhoseFourthLinkLeadsToAHungDiskGivesUpItsEpoch`
