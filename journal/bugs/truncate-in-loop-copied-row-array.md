# Each schema change copied every array of rows

## Found by

An independent model tester, with `truncate_in_loop_copies_row_array.py`.

## Symptom

A loop over an array of 10,000 rows took over 10 s if its body truncated a temporary table. No release has this bug.

## Cause

[The conversion of nested rows](nested-row-kept-old-columns.md) rebuilt all rows for each new catalog.

## Fix

`convert_outdated_rows` returns the value itself unless `may_type_differ`.

## Cost

An array whose row type has changed is still copied after each further schema change.

## Test

The script, in `tests/regressions`. It fails without the fix.
