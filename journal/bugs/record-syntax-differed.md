# Some uses of row values gave other rows or a needless error

## Found by

Independent model testers, script `record_syntax_differs.py`.

## Symptom

`ROLLUP (ROW(a, b))` and a set-returning function that had ended gave `(,)` instead of NULL. `VALUES (t.*)` gave one column. The row of `unnest` lost its type and field names.
A field by its column alias, `BETWEEN` of a composite value and rows, `SET (a, b) = ROW((c).*)` and a `HAVING` that equals a key failed.

## Cause

Each was a missing case in the binder or the parser.

## Fix

All of them follow PostgreSQL. A column definition list for a built-in function other than the JSON ones gives `0A000` instead of `42601`. Old views keep their [syntax version](new-view-had-old-meaning.md).

## Cost

`(jsonb_each(j)).key` in a select list builds the record first.

## Test

`tests/sql/scripts/record_syntax.sql`, and the script in `tests/regressions`.
