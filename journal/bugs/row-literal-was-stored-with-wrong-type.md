# A literal of a table's row type was stored with a type that does not exist

## Found by

An independent model tester, script `row_literal_is_stored_with_wrong_type.py`.

## Symptom

A default or `WHEN` condition with such a literal was accepted, but each use failed with `42704`, and so did its restore.

## Cause

Each stored literal gets a cast, and that of a row type was called `composite`. Only a cast that the user wrote was checked.

## Fix

The definition fails with `0A000`, as it does with an explicit cast.

## Cost

None. An existing definition stays broken until it is written with `ROW(...)`. A search of `pg_dump --schema-only` for `::composite` finds it.

## Test

The script in `tests/regressions`.
