# A waiting cursor whose condition writes returned a later row

## Found by

The [fix for select lists](waiting-cursor-with-side-effect-starts-late.md) left this case. A comparison of the fix with the old build found the `34000`.

## Symptom

If a row had changed by its first fetch, the cursor also returned rows that were inserted after its `DECLARE`. If that fetch left rows
unread, the next one failed with `34000`.

## Cause

The first fetch was repeated at a newer snapshot. The rollback before the repetition closed every running portal, including this one.

## Fix

Only an Execute that has also started its portal is repeated, and the rollback keeps that portal. Another first fetch gets `40001` where
it needs a repetition, like the later fetches. It gets `0A000` if the side effect itself requests one, because a retry could do so again.

The first attempt ran that fetch as an unrepeatable statement. Its scan was then validated instead of protected, so a mere insert by another
session failed the transaction. Deferring the condition was rejected without a trial: it would lock the rows that it rejects, as in
`WHERE pg_try_advisory_xact_lock(id)`.

## Cost

Such a cursor gets `40001` where PostgreSQL returns the new version of the changed row.

## Test

`waiting_cursor_with_writing_condition_starts_late.py` and `repeated_first_fetch_closes_waiting_portal.py` in `tests/regressions`.
