# A bound `SELECT` ran without an Execute

## Found by

An independent model tester, report `query-fixes`.

## Symptom

At the next write or `SAVEPOINT`, its `nextval` or `setval` took effect, and its error failed that statement.

## Cause

Since [WRONG-20](wrong-20-portal-sees-later-writes.md), a portal starts at its Bind. Like a declared cursor,
it then reads its remaining rows into memory before a write.

## Fix

The error of a buffered row is kept for the fetch of that row. A query with a volatile system function takes
only its snapshot and the write count at its Bind. It runs at its first fetch, while the transaction hides its
later writes.

Three kinds still run early, as declared cursors do. One with a locking clause would lose its locks in a
rollback to a later savepoint. One that scans a table under `READ COMMITTED` before the first write would lose
its snapshot. And a transaction on private pages cannot hide its writes to a table that it has already
written.

## Cost

If a transaction moves to private pages and changes the query's table before the first fetch, that fetch gets
`0A000`. Commit `9e4685c` returned wrong rows there. A fetch that hides writes disables replay.

## Test

`UnfetchedPortalTest`, `tests/regressions/unexecuted_portal_runs_at_next_write.py`.
`tests/known_issues/unfetched_cursor_runs_at_next_write.py` shows what remains.
