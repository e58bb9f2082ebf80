# A dump of a view with a continued `E''` string did not load

## Found by

An independent model tester, report `installed-operations`.

## Symptom

psql failed to load the plain output of `pg_dump`.

## Cause

`pg_get_viewdef` returned the literal as written, and psql reads its second line as a standard string.

## Fix

Unless the search path starts with `public`, which that of `pg_dump` does not, an `E''` literal of several lines is
shown as one standard string.

## Cost

None.

## Test

`tests/regressions/pg_dump_continued_escape_string.py`.
