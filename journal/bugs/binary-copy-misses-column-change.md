# A binary `COPY` still stored wrong values beside a schema change

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

Values were swapped after a migration had reordered two columns of one type. They were misread if the table was created
during the block, or if a type changed and changed back.

## Cause

[The first fix](binary-copy-misreads-changed-type.md) compared only the types, and only with the block's first catalog.

## Fix

The names and types are compared with every catalog that the block has seen.

## Cost

A concurrent rename of a column also gives `40001`. So does any binary `COPY` in a block that has seen over 64 catalogs.
A text `COPY` without a column list is not checked.

## Test

`tests/regressions/binary_copy_misses_column_change.py`
