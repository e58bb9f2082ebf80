# A dump of a view with a continued `E''` string does not load (open)

## Found by

An independent model tester, report `installed-operations`.

## Symptom

psql fails to load the plain output of `pg_dump`.

## Cause

`pg_get_viewdef` returns the literal as written, and psql reads its second line as a standard string.

## Fix

Not attempted, for lack of time.

## Cost

None.

## Test

`tests/known_issues/pg_dump_continued_escape_string.py` is expected to fail.
