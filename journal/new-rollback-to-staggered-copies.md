# A rollback to disk copies of different instants violates a foreign key

## Found by

An independent model tester, report `disk-operations`.

## Symptom

Nine storage nodes were copied one after another, and all were rolled back to the copies. Log 1 had a commit whose
dependency log 0 lacked. The cluster started without an error and served a payment without its invoice. If both commits
wrote one page, reads got `XX001`. With 50 missing commits, no writer started and `force-restart` refused.

## Cause

E1 takes its evidence only from checkpoints and applied entries, not from the dependencies of entries in other logs.
Log 0 restarts short, and its new markers take the missing indexes. A dependency has no epoch, so a marker satisfies it.

## Fix

Partial. While one of its replicas is inactive, a storage node sends the dependencies of its last entries on the logs that
it does not hold as evidence for E1. With nodes that start together, the cluster now reports the loss, for 1 and for 50
missing commits. After `force-restart`, the foreign key held in the case of 1.

It stays open if the six replicas of the shorter log restart before that evidence arrives: with the other three nodes
started 3 s later, the payment was served in every run. Closing that needs an epoch in each dependency, which changes the
format, or a restart that waits for the replicas of the other logs. Neither was attempted. `docs/recovery.md` requires
copies of one instant.

A first version inferred the missing epoch in `LogRestart::record_applied`. That also changed how a damaged checkpoint is
reported, and failed `DamagedWitnessTest.PagesWithoutAWalHaltTheCluster`.

## Cost

With more than six storage nodes, a restarting node sends one more small message per tick to each storage node.

## Test

`StaggeredCopiesTest.DependencyInAnotherLogPreventsTheRestart` for the fixed case, and the expected failure
`tests/known_issues/rollback_to_staggered_copies.py` for the open one.
