# Bind ran a CALL, which committed without an Execute

## Found by

An independent model tester, script `bound_call_runs_without_execute.py`.

## Symptom

The writes of a procedure committed although its portal was never executed.

## Cause

Bind opens a query, so that it reads the state at that time, and a `CALL` counted as a query. Opening a plan also calls
the functions in `LIMIT` and `FROM`, and with `quorate.on_conflict = wait` it computed all rows. `DECLARE` did the same
for a cursor that cannot be deferred.

## Fix

A `CALL` starts at its Execute. A query with a volatile call takes its snapshot at Bind or `DECLARE`, but opens its
plan, and waits for rows, at the first fetch. A replay skips a query that was never fetched.

## Cost

If a write or savepoint precedes the first fetch of such a portal, the fetch fails with `0A000` where the effects used
to happen too early.

## Test

`StatementStartTest.BindHasNoSideEffect`, `DeclareHasNoSideEffect` and `ReplaySkipsPortalWithoutFetch`. The script is in
`tests/regressions`.

For waiting sessions, `tests/regressions/waiting_portal_runs_without_execute.py`.
