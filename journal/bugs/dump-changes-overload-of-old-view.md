# A view of 0.4.0 called another overload after a dump

## Found by

An independent model tester, with `dump_changes_overload_of_old_view.py`.

## Symptom

A view that passes the whole row of a function to an overloaded routine or to `pg_typeof` had other rows.

## Cause

The dump omitted `syntax_version` if only the type of that row depended on it.

## Fix

The dump has the option if the two versions name other objects, or if the view calls `pg_typeof` or a routine that takes
any type.

## Cost

PostgreSQL rejects the option, so such a view must be created again before a move to it.

## Test

`tests/regressions/dump_changes_overload_of_old_view.py`
