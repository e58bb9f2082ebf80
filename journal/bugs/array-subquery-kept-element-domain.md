# A column made from `ARRAY(SELECT domain_column)` ended the writer

## Found by

An independent model tester, script `array_subquery_of_domain_crashes_writer.py`.

## Symptom

The column held arrays, but had the scalar domain. Its `CHECK` read an array as a scalar, and its backup did not restore.

## Cause

`bind_subquery` replaced the type id by that of the array, and kept the domain.

## Fix

It takes the array of the domain. A catalog corrects stored columns in the same way when it loads them, so existing tables and views need no repair.

## Cost

The elements that such a column already holds are not checked again.

## Test

`tests/sql/scripts/domain_inputs.sql`, `CatalogRepairTest`, and the script in `tests/regressions`.
