# With waiting, a locking cursor returned rows that its transaction had changed

## Found by

An independent model tester, script `waiting_cursor_returns_changed_rows.py`.

## Symptom

With `quorate.on_conflict = wait`, a `FOR UPDATE` cursor or portal returned a row that its transaction had deleted or updated, so an invoice was paid twice.

## Cause

A waiting statement buffered its rows with the function of `WITH HOLD`, which discards the list of locked rows.

## Fix

It keeps that list. That alone would skip too much: a row that another transaction updates under `FOR KEY SHARE`, and one that the query's own routine changes
after returning it. So `LockedRowVersion` counts only the transaction's own writes, from the end of the computation. PL/pgSQL cursors and loops use it too.

## Cost

The key of each locked row stays in memory until the statement ends. Its value no longer does. Under `LIMIT`, fetching a changed row gives `0A000`, as without waiting.

## Test

The script, in `tests/regressions`, `ImplicitLockTest.CursorSkipsOnlyTheChangesOfItsOwnTransaction` and `QueryKeepsARowThatItsRoutineChangesAfterwards`.
