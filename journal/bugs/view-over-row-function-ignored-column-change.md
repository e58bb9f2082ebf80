# A view over a function of a row type returned other columns after `ALTER TABLE`

## Found by

Independent model testers, script `view_over_row_function_ignores_column_change.py`.

## Symptom

After a column of `parcels` was dropped, added or renamed, a view over `list_parcels()` returned other columns or failed, and so did `pg_dump`. A `CHECK` failed every insert.

## Cause

Stored SQL is bound again at each use. It depended on the routine, but not on the relation whose row type the routine has.

## Fix

A call now depends on the relations in its signature. A function in `FROM` counts as a scan of that relation, so the view sees no later column and uses only those that it names.
The trace records every other use of a field. After any change of columns, `check_row_type_uses` binds each caller with the old and the new catalog, and refuses the change if the fields differ.
A view of an earlier release gets its dependency before the first such change. A new name of a routine's only output is checked like the rename of a column.

## Cost

`ADD COLUMN` gives `0A000` beside `(f()).*`, `f(ROW(...))` or an alias for the column of `WITH ORDINALITY` in a definition, and so does dropping a field that a constraint or default reads. All of these broke the definition before.
A change of columns reads the signatures of all routines.

## Test

`tests/sql/scripts/row_type_functions.sql`, and the script in `tests/regressions`.
