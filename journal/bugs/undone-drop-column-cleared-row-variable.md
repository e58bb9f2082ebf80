# A `DROP COLUMN` that a handler undid cleared the field of a row variable

## Found by

An independent model tester, script `undone_drop_column_clears_row_variable.py`.

## Symptom

The block stored NULL instead of the value. No release had this bug.

## Cause

[The variable followed its table](row-variable-kept-old-columns.md), and discarded the value of a dropped column.

## Fix

It keeps such values by column id until the whole row is assigned.

## Cost

None.

## Test

The script in `tests/regressions`.
