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

A cold start (R4) waits until all six replicas of every log, or three active ones, have reported the dependencies of their last
entries (`DependencyTracker`). It then refuses a log that ends before a dependency. A full restart already waited for every log.

What failed before:

- Sending the dependencies without waiting for them. With the last three nodes started 3 s later, the payment was served in every run.
- Inferring the missing epoch in `LogRestart::record_applied`. That also changed how a damaged checkpoint is
  reported, and failed `DamagedWitnessTest.PagesWithoutAWalHaltTheCluster`.
- Inferring it from the replica's own last chosen entry. Four copies from an earlier epoch would then pass. A dependency is now compared by its index alone.

An epoch in each dependency was rejected, because it changes the format.

## Cost

- A restarting node exchanges one more small message with each storage node every 100 ms.
- A log can no longer restart ahead of the others. If one of its nodes fails for good while the cluster waits for another, that takes `force-restart`.

## Still open

From reading the code, not reproduced: a dependency passes if only a retired node (M8) holds the dependent entry and starts late.
Dependencies [have since got their epochs](staggered-copies-revive-aborted-commit.md).

## Test

`StaggeredCopiesTest` and `tests/regressions/rollback_to_staggered_copies.py`.
