# OTHER-2: an unprepared query got `0A000` during `ADD COLUMN`

## Found by

An independent model tester, report `clients`.

## Symptom

`SELECT *` failed with "cached plan must not change result type".

## Cause

It was planned before its snapshot was taken, and then treated as a prepared statement.

## Fix

A simple query, or an unnamed statement that is parsed, bound and executed in succession, takes its
snapshot before its columns are described, and may change them.

## Cost

None.

## Test

`SnapshotChoiceTest.UnpreparedQueryHasTheColumnsOfItsSnapshot` and
`tests/regressions/unprepared_query_fails_during_add_column.py`
