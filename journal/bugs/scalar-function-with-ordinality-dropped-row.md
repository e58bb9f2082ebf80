# A scalar function `WITH ORDINALITY` dropped its row

## Found by

An independent model tester, script `scalar_function_with_ordinality_drops_row.py`.

## Symptom

With `WITH ORDINALITY` or in `ROWS FROM`, a routine that returns no set gave no row if it was `STRICT` with a NULL argument, found no row or returned `void`. A join omitted the outer row.

## Cause

These forms called every routine as if it returned a set.

## Fix

Such a routine is called as in an expression, and its result is the one row.

## Cost

None.

## Test

The script in `tests/regressions`.
