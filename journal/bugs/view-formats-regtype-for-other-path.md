# A view's `regtype::text` ignored `search_path`

## Found by

A lead of an independent model tester.

## Symptom

It qualified a visible type outside `public`, and never one in `public`.

## Cause

The cast counts as immutable, so that of a constant was evaluated during binding, with the search path of stored
SQL.

## Fix

In a view, a call with a `regtype` argument is left to the executor. The cast stays immutable, so stored indexes and
generated columns keep their values, and their backups still load. Defaults and constraints are unchanged too.

## Cost

None.

## Test

`tests/regressions/view_formats_regtype_for_other_path.py`.
