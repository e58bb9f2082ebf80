# An upgrade redirected a view to the new `pg_cursors`

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

A view of a user's table of that name returned no rows. No release has this bug.

## Cause

A view stores the names of `public` unqualified, and `pg_catalog` is searched first.

## Fix

For that name, `pg_catalog` is searched last, so stored definitions and backups keep their meaning.

## Cost

Unlike in PostgreSQL, a user's `pg_cursors` hides the system view, also from an earlier view that does not qualify it.

## Test

`ExtendedQueryTest.TableOfAUserHidesPgCursors`
