# Lead 11: With nine nodes, restarting a lost node did not always resume writes

## Found by

An independent model tester, report `recovery`.

## Symptom

After the loss of zone a and `storage-2`, starting `storage-4` or `storage-7` did not help, although the
manual said to restart any lost node.

## Cause

The manual was wrong. A group has two of a zone's three nodes, so one node of that zone leaves some groups with
three replicas, and those must refuse writes (P5). Every such group includes the lost node of the other zone.

## Fix

The manual names that node. DUR9, which requires a fourth replica, is unchanged.

## Cost

None.

## Test

`NineNodeSalvageTest.LostNodeOutsideTheLostZoneRestoresEveryQuorum`.
