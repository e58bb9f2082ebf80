# `DECLARE` got `0A000` during `ADD COLUMN`

## Found by

An independent model tester, report `shipment-record`.

## Symptom

Under `READ COMMITTED`, it failed with `cached plan must not change result type`.

## Cause

The statement took a new snapshot after it was planned, and required the same columns.

## Fix

A cursor may change its columns until `DECLARE` has ended, because no client has seen them.

## Cost

None.

## Test

`tests/regressions/unprepared_declare_fails_during_add_column.py`.
