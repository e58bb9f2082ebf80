# Nodes without pages make a replaced survivor erase the only ones (open)

## Found by

An independent model tester, report `salvage-evidence-fixes`.

## Symptom

All six replicas lost `pages/` but kept `wal/`. At their start, a node that the repair had replaced released its replicas, so
no salvage from it was possible. This is beyond the fault limit.

## Cause

A holder under rule E6 is judged by its logs alone.

## Fix

None was attempted. The last narrowing of the holders had stopped a cluster within the fault limit, and another one could not be
tested in time. Step 1 of a salvage, copying the survivors, avoids the loss.

## Cost

None.

## Test

`tests/known_issues/nodes_without_pages_erase_survivor.py` is expected to fail.
