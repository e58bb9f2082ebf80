# A bound `SELECT` ran without an Execute

## Found by

An independent model tester, report `query-fixes`.

## Symptom

At the next write or `SAVEPOINT`, its `nextval` or `setval` took effect, and its error failed that statement.

## Cause

Since [WRONG-20](wrong-20-portal-sees-later-writes.md), a portal starts at its Bind. Like a declared cursor,
it then reads its remaining rows into memory before a write.

## Fix

The error of a buffered row is kept for the fetch of that row. A query with a volatile system function is not
buffered. Its Bind or `DECLARE` records a `PortalSnapshot`, and each fetch runs in that state:

- The transaction hides its later writes. After a move to private pages, it reads the snapshot's pages and the
  buffered writes, which it keeps anyway.
- If the transaction may still take another snapshot, the portal keeps a copy of its own.
- A query of system tables keeps its catalog.

The first fix deferred only a bound portal, until its first fetch, and could not hide private pages. That fetch
got `0A000` after a schema change, even `COMMENT ON TABLE`, and saw later changes of `pg_catalog`.

**Open:** three kinds still run early. One with a locking clause would lose its locks in a rollback to a later
savepoint. One with `WITH HOLD` runs at its `DECLARE`, and not at the commit. And private pages have no earlier
versions, so a transaction cannot hide its writes to a table that it has already changed on them.

## Cost

A first fetch after a later write disables replay. While such a portal scans a table, `SKIP LOCKED` cannot move
to a newer snapshot.

## Test

`UnfetchedPortalTest`, `tests/regressions/unexecuted_portal_runs_at_next_write.py` and
`tests/regressions/unfetched_cursor_runs_at_next_write.py`.
The remaining cases were [fixed later](../decisions/cursors-refuse-early-rows.md).
