# HANG-5: COMMIT repeats validated scans without yielding

## Found by

An independent model tester, report `transactions`.

## Symptom

The commit of a block that had scanned 300 million rows stalled its writer, which lost its epoch.

## Cause

A placement of few operations does not yield, and a range read counted as one operation. The comparison of a
range in two views never yielded.

## Fix

Each leaf of a range counts as 32 operations. Comparisons yield, and can be interrupted, at each entry.

## Cost

A placement that has read over 1,024 leaves may need its pages to itself. Not measured.

## Test

`TransactionLimitTest.PlacementOfLongValidatedScansMayYield`. The yield within a comparison has no test.
