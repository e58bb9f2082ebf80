# A new table outside `public` changed the literals of prepared statements

## Found by

An independent model tester, script `unrelated_table_changes_prepared_literal.py`.

## Symptom

After any session had created a table or sequence in another schema, a prepared statement read `'now'` or `'02/01/2027'` again, with the current clock and settings.

## Cause

The schema of an object is an option, and a plan depended on all options of the catalog.

## Fix

A plan depends only on the options of the objects that it has looked up, and on those of the database. It still depends on every role, type and routine, so a change of one has the old effect.

## Cost

One more lookup for each dependency when a plan is reused with a new catalog.

## Test

The script, in `tests/regressions`.
