# A `regproc` value depends on `search_path` (open)

## Found by

An independent model tester, with `regproc_value_depends_on_search_path.py`.

## Symptom

A stored value names another routine, or none, in a session with another path.

## Cause

The value holds the name as the writing session typed or printed it.

## Fix

None has been tried. [That of `regprocedure`](dump-loses-rows-with-regprocedure.md) should apply, but the names of
built-in functions in the system tables have this type too.

## Cost

None.

## Test

`tests/known_issues/regproc_value_depends_on_search_path.py` is expected to fail.
