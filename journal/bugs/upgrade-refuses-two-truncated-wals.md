# After an upgrade, truncated WALs made the intact ones look foreign

## Found by

An independent model tester, as an observation without a script.

## Symptom

With two truncated WALs and two lagging replicas, the first start waited for an operator. Commit `9e4685c` starts.

## Cause

A regression of the fix of [ADMIN-4](admin-04-foreign-subdirectory.md), in no release. A truncated WAL of format
version 1 looks intact, so E5 saw only two possible holders.

## Fix

A log that ends before its node's checkpoint counts as lost for E5. Two holders also count each replica whose last
commit equals their own entry at that position, commit time included, because that replica is of their cluster.

A single holder gets no such support. It could be a copy of this disk that another cluster has continued.

## Cost

Two such continued copies are accepted if the cluster has not committed since they were taken. Entries of 0.1.0
have no commit time, so there a truncation that takes only entries after the checkpoint still needs `force-restart`.

## Test

`tests/regressions/upgrade_refuses_two_truncated_wals.py` and `EntryDigestsTest`.
