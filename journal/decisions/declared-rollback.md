# A rollback to copies is declared with `force-restart`

## Problem

Three copies beside three newer disks equal three rolled-back replicas, which must rejoin. So copies followed the disks of the
history that the operator had discarded, and released the replicas that it had moved.

## Options

| Option | Result |
|---|---|
| A history id in the handshake | A copy has the id of its original |
| Refuse newer disks | Breaks the recovery of rolled-back replicas within the fault limit |
| The operator declares the rollback | Chosen. Rule R6 already separates the histories of a forced restart |

`force-restart` only had to accept a cluster that is not blocked. An entry that arrives after the planning makes its nodes refuse the
plan while others adopt it, which can leave no quorum. Waiting for 1 s without a new entry only narrowed that window, as a model tester
showed. The nodes of a working cluster now also refuse appends from the planning on, for at most 10 s.

That did not suffice for copies that had opened a later epoch than the discarded disk before the declaration. The disk then holds no
later position than was kept, adopts the forced restart, and halted the whole cluster by rule E4. An entry from before a forced restart
that the logs lack now fences only its holder.

## Test

`tests/regressions/copies_rejoin_discarded_history.py`, `commit_during_forced_restart_stops_cluster.py` and `RestartedHistoryTest.DeclaredRollbackFencesOnlyTheForeignDisk`.
