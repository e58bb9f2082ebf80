# One failed connection of `force-restart` fenced a survivor for good

## Found by

An independent model tester.

## Symptom

The command exited with 1, and every repetition failed with `storage-7 is fenced`, although only that node had some
segments.

## Cause

A participant that must erase entries fences itself if it learns of the restart from its peers. It accepts the same plan
afterwards, but the plan had ended with the command.

## Fix

The command continues the last restart if it has the same participants, one of them still holds discarded entries, and
none of that node's logs has restarted. A restarted log would show that the node took part with another disk, which must
stay fenced.

The first version did not count the nodes that had the restart. It would have erased the commits of
[five nodes that had continued](repeated-force-restart-fences-working-nodes.md), so it takes four.

## Cost

None.

## Test

`tests/regressions/interrupted_salvage_fences_survivor.py`
