# A protected read failed although every session waited

## Found by

`quorate_simulator --waits`, in about 1% of the seeds, such as 116 and 124.

## Symptom

`40001` in a run without faults, for a row that the transaction had only read.

## Cause

Q4 overestimated the optimistic writes in two ways. Every spill, and the commit that followed it, counted as an optimistic write of all
pages. And a marked commit passed the last optimistic write of each of its pages on to the others, also that of the outcome lane, which
a rollback with a transaction id writes without a mark.

## Fix

A spill is marked, because it changes no visible row. A marked commit with spilled pages passes on to all pages only the optimistic writes
of the pages that it has changed. The root of a system tree passes its writes on only in a commit that has a new page.

A first attempt passed on the writer's latest optimistic write instead. That is too coarse, because sequences and named locks are written
without a mark.

## Cost

None.

## Test

`ProtectedReadTest.IgnoresASpillOfAWaitingSession` and `IgnoresTheOutcomeOfARolledBackTransaction`.
