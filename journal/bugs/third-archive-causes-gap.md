# An abandoned archive causes a gap in the slower of two others

## Found by

An independent model tester, as a lead from reading the code.

## Symptom

In the simulator, an archive lost entries although it was less than `log_retention_mb` behind.

## Cause

At the limit, a node dropped the entries that any archive had, from its largest log first, while other logs
still held entries that only the abandoned archive lacked.

## Fix

The holds are given up one at a time, starting with the one that is furthest behind.

## Cost

None.

## Test

`StorageLimitTest.AbandonedArchiveCausesNoGapInTheSlowerOfTwoOthers`.
