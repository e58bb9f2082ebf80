# A routine got the collation `C` wrongly

## Found by

An independent model tester, with `routine_gets_c_collation_wrongly.py`.

## Symptom

`lower` ignored non-ASCII letters after a default of the type `name`, a `text` argument for a `name` parameter, or in a `%TYPE` variable.

## Cause

[An earlier fix](routine-lost-collation.md) derived the collation from the converted arguments and the defaults, and gave it to every scalar variable.

## Fix

Only the written arguments count, before their conversion. A result column has a collation, which a `%TYPE` variable and the field of a `record` take. So does a set-returning routine's one column.

## Cost

None. A field that is selected from a value, as in `(r).code`, and the columns of a routine with several outputs still have the default collation.
An argument that is a cast from a string has the collation of that string (`cast_argument_selects_c_collation.py`). Any other of the type `name` selects `C`, also from a local variable, where PostgreSQL can have the default.
So does a cast to `name` for a built-in function, as in 0.4.0: a change would invalidate the stored keys of an index on such an expression.

## Test

The script and `record_variable_ignores_column_collation.py`, in `tests/regressions`, and `tests/sql/scripts/routine_collations.sql`. The remainder has the expected failures `selected_field_ignores_column_collation.py` and `cast_to_name_selects_c_collation.py`.
