# A relayed report of pages never expired

## Found by

An independent model tester, report `page-evidence-fixes`.

## Symptom

Five replicas lost `pages/`. The sixth reported its pages and then lost its disk. When three nodes with intact WALs were up,
5 s later, a node that the repair had replaced erased the last pages. This is beyond the fault limit.

## Cause

Rule E6 accepts a report of pages for 1 s, but each relay restarted that time. While the replaced node asked for evidence, two
nodes without pages renewed each other's report indefinitely.

## Fix

A node passes on only the reports that it has received from the node with the pages. A report thus counts for at most 2 s,
plus the network delay.

## Cost

A node that reaches no replica with the pages needs a peer that does. No format changes.

## Replaced

The [quarantine](../decisions/replica-quarantine.md) has replaced the reports of pages, because testers kept bypassing them.
Reports of intact WALs can still be renewed in the same way, but an adoption no longer erases a last copy.

## Test

`LostPagesTest`.
