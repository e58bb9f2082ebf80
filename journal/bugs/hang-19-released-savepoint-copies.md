# HANG-19: Released savepoints keep page copies

## Found by

An independent model tester, report `large-transactions`.

## Symptom

Inside an outer savepoint, each `SAVEPOINT`, `UPDATE` and `RELEASE` of one row kept 5 KiB.

## Cause

Undo records were discarded only with the last savepoint.

## Fix

A release discards the records of pages for which the enclosing savepoint has one.

## Cost

None.

## Test

`WriteBufferTest.ReleasedSavepointsKeepOneCopyOfAPage`
