# An unprepared query with a fetch size got `0A000` during `ADD COLUMN`

## Found by

An independent model tester, report `driver-sessions`.

## Symptom

With a JDBC fetch size, 102 unprepared `SELECT *` queries failed during 300 schema changes.

## Cause

Only an unnamed portal took its snapshot before its columns were described. A fetch size needs a named one.

## Fix

A named portal of an unnamed statement does so too, if it is parsed, bound and executed in succession.

## Cost

None.

## Test

`tests/regressions/fetch_size_query_fails_during_add_column.py`
