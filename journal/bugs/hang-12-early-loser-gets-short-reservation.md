# HANG-12: an early loser on a contended table starved

## Found by

An independent model tester, report `commit-path`.

## Symptom

A slow transaction got `40001` from its `UPDATE` in every retry.

## Cause

A loss before the commit recorded no duration, so the reservation of the retry lasted 10 ms.

## Fix

The wait for open transactions and its early losses are deleted; see
[DATA-21](data-21-replay-on-contended-table-crashes.md).

## Cost

As for DATA-21.

## Test

`SnapshotChoiceTest.WriteOnATableWithManyConflictsKeepsItsSnapshot` shows that the mechanism is
gone.
