# Lead 9: A repair during a partial partition took a writer's quorum away

## Found by

An independent model tester, report `recorded`.

## Symptom

A writer with links to exactly four replicas stopped committing when one of them was replaced by a node that it
could not reach.

## Cause

A repair ignored the writers' links. That is harmless if the failed node is dead, because it is in no quorum.
But a node whose page store has stalled also counts as failed, and still votes and appends.

## Fix

The promotion waits while the failed node votes, appends and completes the quorum of such a writer. Its log
then still has six replicas, and the learner has the pages.

## Cost

The failed node stays a member until the link is repaired, or the node or the writer stops.

## Test

`MembershipTest.RepairWaitsOnlyWhileAWriterNeedsTheFailedNode`.
