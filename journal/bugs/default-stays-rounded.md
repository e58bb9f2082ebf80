# A `timestamp(0)` default stayed rounded in a wider column

## Found by

A lead of an independent model tester.

## Symptom

After `ALTER ... TYPE timestamp`, the default had no fraction. The same held for `timestamptz`, `time` and arrays.

## Cause

The stored literal was formatted from the value after its rounding.

## Fix

It is formatted from the value before. A default that is already stored stays rounded.

## Cost

None.

## Test

`tests/sql/scripts/ddl_type_changes.sql`.
