# WRONG-9: A `ROLLUP` that spills miscounts

## Found by

An independent model tester, report `queries`.

## Symptom

A third of 800,000 groups had the count 2 instead of 1.

## Cause

A streaming aggregation left the first row of the next group in the slots, and saved only its keys.
A projection above it overwrote an input column for a correlated subquery.

## Fix

The aggregation saves and restores every input slot that is read.

## Cost

A streaming aggregation copies a few more values for each row. Not measured.

## Test

The `ROLLUP` query of `SpillingTest.ResultsDoNotDependOnTheMemoryLimit`.
