# A cursor with a volatile routine got `40001` for a commit after its `DECLARE`

## Found by

An independent model tester, script `volatile_cursor_fails_after_concurrent_update.py`.

## Symptom

Under `READ COMMITTED`, a loop that fetched and inserted elsewhere failed once a rival updated a row of the cursor.

## Cause

Such a `DECLARE` counts as a write, so the cursor read in the session's transaction, which validates every later read.

## Fix

Before the first write, the cursor scans a copy of the snapshot, as one with a stable routine does. So does a cursor or portal that
calls `nextval`, which runs in the session's transaction. One that calls `setval` is still validated.

## Cost

The `DECLARE` begins two statements.

## Test

That script and `sequence_cursor_fails_after_concurrent_update.py`, in `tests/regressions`.
