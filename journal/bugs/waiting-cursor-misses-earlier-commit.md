# A waiting cursor missed a commit that preceded its `DECLARE`

## Found by

Reading the code for [a needless error of the same cursors](unrelated-change-fails-waiting-cursor.md).

## Symptom

With waiting, a locking cursor with a side effect in its condition omitted a row that another writer had acknowledged, in 19 of 100 runs with a lagging cache.
After a schema change, the snapshot could be as old as the first write. Release 0.4.0 passes the test.

## Cause

A repeatable statement starts at a snapshot that can lag, and compares its reads afterwards. `DECLARE` stopped at the first side effect, compared the reads so far,
and marked the snapshot as current. The fetches trusted that mark.

## Fix

A `DECLARE` or Bind that leaves rows to its fetches is repeated at a current snapshot.

## Cost

One more execution of that start. It gets `40001` if a schema change keeps the transaction at its snapshot:
`tests/known_issues/schema_change_fails_waiting_cursor_declaration.py`.

## Test

`tests/regressions/waiting_cursor_misses_earlier_commit.py`
