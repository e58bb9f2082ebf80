# One `SELECT` of a pipeline returned half of another transaction

## Found by

An independent model tester.

## Symptom

A portal that was suspended and resumed in a `READ COMMITTED` one-shot transaction returned balances
with a wrong total.

## Cause

Buffered one-shot execution renewed the snapshot under the open cursor.

## Fix

That mode is deleted; see [DATA-2](data-02-one-shot-writes-with-old-catalog.md).

## Cost

As for DATA-2.

## Test

`tests/regressions/suspended_portal_reads_two_snapshots.py`
