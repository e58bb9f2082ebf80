# A move whose two nodes had died blocked the other repairs of its segment

## Found by

An independent model tester, report `operator-tools`.

## Symptom

After a zone died during a drain, segments stayed at four replicas beside two spare nodes.

## Cause

A group has one transition, and M8 keeps this one until an operator removes the successor.

## Fix

A group can hold one repair beside a retirement whose two nodes have failed (`ConcurrentRepair`). That is enough,
because a group with two such moves has four replicas left, and nothing moves with three. A version still promotes
one replica of a group, after four others have reported in the previous version (M7). Those four have left
every earlier version, so the first move's old node cannot restart anyone there.

Releasing the retired node by a timeout was the first design, and made an absent disk count as lost
([handover](../decisions/membership-handover.md)).

## Cost

One more alternative in the membership's encoding, which earlier releases cannot read. Two concurrent
takeovers are argued by hand and scripted, but not in the model.

## Test

`tests/regressions/interrupted_move_blocks_other_repairs.py`, `ConcurrentRepairTest`,
`RetirementPlannerTest.TwoFailedNodesDoNotBlockTheRepairOfAnotherReplica`.
