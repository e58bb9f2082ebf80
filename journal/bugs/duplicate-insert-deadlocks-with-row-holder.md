# A duplicate `INSERT` deadlocked with the holder of one row

## Found by

An independent model tester, script `duplicate_insert_deadlocks_with_row_holder.py`.

## Symptom

A transaction updated a row and then deleted it. It got `40P01` if another session had begun to insert its unique key in
between.

## Cause

The insert claimed the index entry and then the existing row. A change claims them in the opposite order.

## Fix

The insert claims the existing row first.

## Cost

None.

## Test

The script is in `tests/regressions`.
