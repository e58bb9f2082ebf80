# A row did not convert beside a polymorphic argument

## Found by

An independent model tester, as a lead without a script.

## Symptom

`f(ROW(1, 'a'), 2)` gave `42883` for `f(scans, anyelement)`, and so did the row of a partition.

## Cause

The routine was selected with the converted types, but its polymorphic types were then resolved with the original ones.

## Fix

Both use `list_converted_types`.

## Cost

None.

## Test

`tests/sql/scripts/detached_partition_rows.sql`, which fails without the fix.
