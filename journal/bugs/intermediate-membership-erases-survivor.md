# A retired survivor erased the last pages

## Found by

An independent model tester, report `page-evidence-fixes`.

## Symptom

A repair replaced a node, and a second node stopped during the move. All six replicas later lost `pages/`. At their start, the
replaced node released its replicas, so no salvage from it was possible. This is beyond the fault limit.

## Cause

The replaced node first adopted the second node's version, in which it was retired (M8). Rule E6 required
[a report of pages](nodes-without-pages-erase-survivor.md) to release a replica, but none to release a retired node.

## Fix

A retired node needs that report too, if it has the pages or its page store is not open.

## Cost

At the end of a move, the retired node may have to ask its peers for that report before it adopts the version.
No format changes.

## Replaced

The [quarantine](../decisions/replica-quarantine.md) has replaced the reports of pages, because the release of a retired node
[still needed no intact WALs](intermediate-membership-bypasses-holders.md).

## Test

`RetiredSurvivorTest`.
