# Closing an unexecuted psycopg cursor aborted the transaction

## Found by

An independent model tester, report `application-sql`.

## Symptom

It failed with `42P01`, which also replaced the error of a failed `DECLARE ... WITH HOLD`.

## Cause

psycopg queries `pg_cursors` before such a `CLOSE`, and that view did not exist.

## Fix

`pg_cursors` lists the session's cursors and named portals.

## Cost

None.

## Test

`tests/regressions/psycopg_cursor_close_aborts_transaction.py`, `ExtendedQueryTest.ListsTheOpenCursorsAndPortals`
