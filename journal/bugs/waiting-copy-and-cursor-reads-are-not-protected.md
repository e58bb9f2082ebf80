# The reads of a waiting `COPY`'s trigger, or of a resumed cursor, failed the commit

## Found by

Independent model testers, scripts `waiting_copy_trigger_read_is_not_protected.py`,
`waiting_cursor_rows_are_not_protected.py`.

## Symptom

A transaction got `40001` when another waiting session updated a row that it had only read.

## Cause

An unrepeatable statement protected no read if it had both a nested statement and a new turn. A cursor's later lookups
had the state of the last statement between its fetches, such as `SELECT 1`.

## Fix

Such a statement compares its nested reads once it has its turns, and protects all reads if those are unchanged. A query
without volatile calls keeps the protection of its start, because the snapshot stays while it is open.

## Cost

One more comparison of the nested reads.

## Test

The scripts are in `tests/regressions`.
