# A node without its WAL confirmed a discarded membership

## Found by

An independent model tester, report `replica-release-fixes`.

## Symptom

A cluster went back to copies and continued. At a later restart, one node had lost its `wal/`, and first heard a disk of the
discarded history, which had drained six nodes. All nodes adopted that membership, and acknowledged commits were lost.

## Cause

A node without a membership adopted any. It then reported the epoch of its page store's checkpoint, which only the continued
history has, as [evidence](unconfirmed-membership-erases-replicas.md) for the discarded one.

## Fix

A storage node without a membership waits for its page store to open. Except for the initial membership, it then needs evidence for
the epochs of its checkpoint.

## Cost

If the membership has ever changed, pages without a WAL that have a later epoch than every log no longer halt the cluster with
`commits are lost`. Their node reports `the WAL is lost`, and a restart waits for it.

## Test

`DiscardedMembershipTest.NodeWithoutAWalDoesNotAdoptIt` and `MovedReplicasTest.NodeWithoutAWalAdoptsTheCurrentMembership`
