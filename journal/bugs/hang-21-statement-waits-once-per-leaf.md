# HANG-21: a statement waited for an open transaction, for 1 s per leaf

## Found by

An independent model tester, report `transactions`.

## Symptom

An update of 32 rows of a contended table waited 16 s.

## Cause

`wait_for_rivals` started a new timeout for each leaf.

## Fix

The wait for open transactions and its early losses are deleted; see
[DATA-21](data-21-replay-on-contended-table-crashes.md).

## Cost

As for DATA-21.

## Test

`SnapshotChoiceTest.WriteOnATableWithManyConflictsKeepsItsSnapshot` shows that the mechanism is
gone.
