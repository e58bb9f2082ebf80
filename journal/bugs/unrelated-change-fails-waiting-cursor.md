# An unrelated change gave `40001` to a waiting cursor with a side effect in its condition

## Found by

Independent model testers: the script `unrelated_insert_fails_waiting_cursor.py`, and a lead about a counter.

## Symptom

With `pg_try_advisory_xact_lock` in the condition, the insert of a row that the cursor does not select failed its second fetch. If the condition updated a counter
that another session had updated since the `DECLARE`, the first fetch failed.

## Cause

The advisory lock made the rest of the scan a read that must miss no commit. And [no first fetch could be repeated](waiting-cursor-with-writing-condition-starts-late.md),
because a newer snapshot can have later rows.

## Fix

If the cursor calls no routine, its later fetches protect their reads, as those of a plain cursor do. A first fetch is repeated if the tables that the cursor itself scans
are equal at both snapshots. That is compared only for tables of up to 1,024 leaves.

## Cost

That comparison, in place of the error. The reads of a routine need a newer snapshot than the scan, and a later fetch does not tell them apart. So an unrelated
insert still fails the commit after a third fetch if the condition calls one. No fix of that was attempted.

## Test

`unrelated_insert_fails_waiting_cursor.py` and `changed_counter_fails_waiting_cursor.py` in `tests/regressions`. `tests/known_issues/unrelated_insert_fails_cursor_with_routine.py` is expected to fail.
