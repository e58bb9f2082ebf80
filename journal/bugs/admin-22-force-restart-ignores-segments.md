# ADMIN-22: `force-restart` checked no segment

## Found by

An independent model tester, report `recovery`.

## Symptom

It exited with 0 and left a segment with three replicas, or without pages.

## Cause

The plan looked at the 16 logs only.

## Fix

It also requires four replicas of each segment, and a page store that the logs continue.

## Cost

None.

## Test

`TruncatedSalvageTest.SegmentWithoutPagesIsRefused` and `ForcedRestartPlanTest`.
