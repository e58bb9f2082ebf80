# WRONG-19: A writer without one segment's quorum was `up`, and stalled the others

## Found by

An independent model tester, report `operations`.

## Symptom

Its attempts held three votes for seconds each.

## Cause

It gave up its epoch only without the quorum of a log, and its status counted relayed reports.

## Fix

It also does so if fewer than four replicas of a segment answer directly, while four are reachable through
relays.

## Cost

Such a writer no longer commits to the other segments either.

## Test

`UnlinkedWriterTest.WriterWithoutTheQuorumOfOneSegmentLosesItsEpoch`.
