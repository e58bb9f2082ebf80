# HANG-18: Scans grow the read log without limit

## Found by

An independent model tester, report `transactions`.

## Symptom

A query with 600,000 range lookups in a block took 1.8 GiB.

## Cause

Only point reads and writes enforced the limit of 65,536 reads.

## Fix

A logging cursor enforces it too. Sixteen leaves count as one read, so repeated long scans are bounded as
well.

## Cost

Such a transaction then conflicts by page.

## Test

`TransactionLimitTest.ScansAloneDoNotGrowTheReadLogWithoutLimit`
