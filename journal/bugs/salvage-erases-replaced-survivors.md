# A salvage erased survivors that the repair had replaced

## Found by

Independent model testers, reports `disk-operations` and `replica-release-fixes`.

## Symptom

Two of nine nodes, which together held everything, stopped and were replaced. Later all other disks but one were lost. Merely
starting the nodes for a salvage made the two release their replicas, which were the only copies.

A salvage with a replaced survivor could also be refused without a remedy, or with the misleading `does not reach`.

## Cause

[Rule E6](unconfirmed-membership-erases-replicas.md) counted every node with an entry as a holder, for all its groups. The empty
nodes had fetched the entries of the third survivor's logs, and so counted even for a group of which they had nothing.

## Fix

A node is no holder while one of its log replicas is not intact (R4). A successor of a retired node is exempt, because moves would
otherwise take holders away.

Empty nodes that hear the replaced survivor first would now stay at its version. A node whose process started empty, and has not
recovered, therefore needs one holder instead of three.

`force-restart` compares the memberships before the links, lists every node that differs, and gives the remedy. So does the manual.

## Cost

- The evidence names nodes, not replicas. If more than three disks of a cluster are empty at once, a node that has missed a whole
  move can wait although each group is within the limit. Emptying it ends the wait.
- A salvage with a replaced survivor took another attempt without that directory. `force-restart` now excludes such a survivor by
  itself, if the plan keeps all its entries: `tests/regressions/salvage_refuses_replaced_survivor.py`.

## Still open

Survivors of different memberships cannot be combined: `tests/known_issues/salvage_cannot_combine_memberships.py`. Using the earlier one
as a source for groups that no longer list it was rejected without code. Its pages end before the move, so every log would have to go
back to that time, which also discards the commit of the later membership. The later survivor may not keep its page versions for that.

## Test

`ReplacedSurvivorTest`
