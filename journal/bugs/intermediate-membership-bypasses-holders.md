# A retired survivor is released without three intact WALs

## Found by

An independent model tester, report `page-evidence-fixes`.

## Symptom

A repair replaced a node, and a second node stopped during the move. Six of nine disks were later lost. At the start for a
salvage, the replaced node erased its logs and pages, so no salvage from it was possible. This is beyond the fault limit.

## Cause

From reading the code: the replaced node first adopts the second node's version, in which it is retired (M8). Rule E6 requires
three holders to release a replica, but none to release a retired node.

## Fix

The replaced node [quarantines its data directory](../decisions/replica-quarantine.md) before it adopts its release.
[Requiring a report of pages](intermediate-membership-erases-survivor.md) had not stopped it. Requiring three holders was
not tried. It would apply to every move, and nodes that are retired in different groups could
[wait for each other](stale-nodes-wait-for-each-other.md) within the fault limit.

## Test

`tests/regressions/intermediate_membership_bypasses_holders.py`

The script once failed under load, because it required the replacement of `storage-2` to end within 10 s of its death. Eight runs took 6.9 to 9.8 s. It now waits for that end.
