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

Their text then depended on the session but still counted as immutable, so an index on it missed rows (another tester, `regprocedure_text_index_misses_rows.py`).
That cast is now stable, as in PostgreSQL. That failed the restore of an older backup with such a generated column, so a restore omits the check
(the same tester, `restore_rejects_old_regprocedure_expression.py`).
A second reader found that `<` on these types compared names. It now compares OIDs (`routine_signatures.sql`).
That made `typinput > '-'::regproc` fail with `42883`, so `array_in`, the only built-in function that a system table names, has PostgreSQL's OID.

## Cost

An index on that text is refused. An existing one can miss rows under another `search_path`.

## Test

That script, in `tests/regressions`. It fails without the fix.
