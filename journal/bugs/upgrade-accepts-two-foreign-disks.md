# At an upgrade from 0.2.0, two disks of a continued copy replaced the original's data

## Found by

Independent model testers.

## Symptom

The cluster started, and had the copy's `DELETE`.

## Cause

E5 lets two holders count every replica whose last commit they share, because [its WAL may be
truncated](upgrade-refuses-two-truncated-wals.md). A continued copy shares that commit too.

## Fix

A copy can continue only in a later epoch. So such a replica counts only if its log has reached the epoch of the entry.
If the original has itself opened as many epochs since the copy, without any commit, the disks of 0.2.0 still cannot
tell the cases apart.

## Cost

Two WALs that are truncated before the start of the last epoch, but not before their checkpoints, beside two replicas
that lag as far, need `force-restart`.

## Test

`tests/regressions/upgrade_accepts_two_foreign_disks.py` and
`LegacyLogCheckTest.ReplicaWithTheSameCommitSupportsOnlyEntriesOfItsEpoch`.
