# After a forced restart without a zone, one lost WAL file makes the next one refuse

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: after a forced restart on four nodes, one loses the WAL file that records it. The next
`force-restart` refuses, and reports different histories.

## Cause

A regression of the fix of [ADMIN-6](admin-06-salvaged-disk.md). Only three nodes can send the list of forced
restarts, so the fourth never adopts it, and counts as another history.

## Fix

Three senders suffice for a list that does not fence the node (R6).

## Cost

See ADMIN-6.

## Test

`ForcedRestartTest.NodeThatLostTheRecordOfARestartTakesPartInTheNext`.
