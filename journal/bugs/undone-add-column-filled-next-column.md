# An undone column filled the next one of a row variable

## Found by

An independent model tester, script `undone_add_column_fills_next_column.py`.

## Symptom

After an undone `ADD COLUMN`, the next added column had its value in a row variable. That was a regression.

## Cause

[Dropped fields](undone-drop-column-cleared-row-variable.md) are kept by column id, and an undone id is used again.

## Fix

Only fields below the table's next column id are kept.

## Cost

None.

## Test

That script, in `tests/regressions`.
