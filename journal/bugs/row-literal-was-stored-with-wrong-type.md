# A literal of a table's row type was stored with a type that does not exist

## Found by

An independent model tester, with `row_literal_is_stored_with_wrong_type.py`.

## Symptom

A default or `WHEN` condition with such a literal was accepted, but each use failed with `42704`, and so did its
restore.

## Cause

Each stored literal gets a cast, and that of a row type was called `composite`.

## Fix

The first fix refused the definition with `0A000`. That also refused the default `'{}'` of an array parameter, and old
backups still failed.

Now the literal is stored without a cast, because the routine's parameter gives its type. The old cast is ignored in
stored SQL, and omitted from restores and dumps. A change of the table's columns that would break a parameter's default
is refused, as for other expressions.

A tester's `row_literal_default_shifts_fields.py` then showed that a change which keeps the number of columns shifted the
fields. So a literal counts as a use of each column.

## Cost

Such a change needs the routine to be dropped first.

## Test

`tests/regressions/row_literal_is_stored_with_wrong_type.py`, `tests/sql/scripts/row_type_literals.sql` and
`RestoreScriptTest.RemovesTheCastThatAnEarlierReleaseGaveToARowLiteral`.
