# After a downgrade and another upgrade, every page counted as damaged

## Found by

An independent model tester, report `restore-fixes`.

## Symptom

Once commit `af8ddc8` had run on newer data, all six replicas took every page for damaged.

## Cause

A regression of the fix of [LEAD-1](lead-01-lost-checkpoint-file.md), in no release. That commit opened the data,
and its compactions dropped the write numbers of the directory but kept their total.

## Fix

The WAL has format version 3, which that commit refuses before it opens the page store.

## Cost

No downgrade.

## Test

`WalRecordTest.FrameHasAFormatVersionThatEarlierBuildsRefuse`.
