# A `regproc` value depended on `search_path`

## Found by

An independent model tester, with `regproc_value_depends_on_search_path.py`.

## Symptom

A stored value names another routine, or none, in a session with another path.

## Cause

The value holds the name as the writing session typed or printed it.

## Fix

As [for `regprocedure`](dump-loses-rows-with-regprocedure.md), the value holds the name under the path of stored SQL, and output converts it for the session.
A name that is no unique user-defined routine stays as it is, because the system tables hold built-in functions in this type.

## Cost

None.

## Test

That script, in `tests/regressions`. It fails without the fix.
