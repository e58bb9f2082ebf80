# `COPY FROM` stored wrong values after a column's type had changed

## Found by

An independent model tester, report `connectors`.

## Symptom

A binary `COPY` stored the bytes of integers as `real` values, after an `ALTER COLUMN ... TYPE`
during its upload.

## Cause

A one-shot `COPY` is planned again once its data has arrived, and compared only the column names.

## Fix

It also compares the types, and fails with `40001`.

## Cost

None.

## Test

`tests/regressions/copy_ignores_column_type_change.py`
