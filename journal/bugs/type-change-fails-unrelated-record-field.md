# A type change fails a use of a variable that reads no nested row (open)

## Found by

An independent model tester, with `type_change_fails_unrelated_record_field.py`.

## Symptom

After `ALTER COLUMN ... TYPE`, `cardinality(saved_rows)` and a scalar field of a record that also holds a row give `42804`. Release 0.4.0 and PostgreSQL return both.

## Cause

[The conversion of nested rows](nested-row-kept-old-columns.md) applies to a whole variable, and a statement gets all fields of a record as parameters.

## Fix

Only the assignment of such a field works again. An unconverted row must not reach a statement: it equals no row of its table, so `DELETE ... WHERE t <> ALL (saved_rows)` would delete every row.

## Cost

None.

## Test

The script is an expected failure in `tests/known_issues`.
