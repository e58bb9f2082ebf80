# A bound `SELECT` runs without an Execute (open)

## Found by

An independent model tester, report `query-fixes`.

## Symptom

At the next write or `SAVEPOINT`, its `nextval` or `setval` takes effect, and its error fails that statement.
Neither PostgreSQL nor commit `9e4685c` does that.

## Cause

Since [WRONG-20](wrong-20-portal-sees-later-writes.md), a portal starts at its Bind. Like a declared cursor,
it then reads its remaining rows into memory before a write.

## Fix

Not attempted. The fix of WRONG-20 stays, because such a cursor returned wrong rows without it.

## Test

`tests/known_issues/unexecuted_portal_runs_at_next_write.py`, an expected failure.
