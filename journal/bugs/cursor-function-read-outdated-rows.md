# The volatile function of a cursor read outdated rows

## Found by

An independent model tester, script `cursor_function_read_under_lock_is_not_validated.py`. The stale fetch showed in a check of neighbouring cases.

## Symptom

After a row lock and a named lock, the function's read was not validated, and a write skew committed. That was a regression. Without any lock, it missed a
commit before its `FETCH`.

## Cause

Its queries got a separate snapshot, whose reads are not logged, while the transaction had no write, even if it had locked rows. They got it only beside a named
lock.

## Fix

They get it exactly until the first write or locking statement. Afterwards they are [validated](embedded-query-was-not-validated.md).
A tester's `read_only_cursor_function_misses_commit.py` showed that a read-only block and a stable caller were left out. The condition on fetches is deleted.
Its `query_after_fetch_reads_older_row.py` then showed the next query of the batch behind that snapshot, which therefore ends the sharing of a sync point.
Without any condition, a read-only scan failed after unrelated schema changes (`read_only_scan_fails_after_schema_change.py`). So only a lock or the fetch of a
deferred cursor gets such a snapshot, and a cursor with only a stable caller does not.

## Cost

One round trip for each batch of such fetches.

## Test

That script, in `tests/regressions`, and `cursor_function_misses_commit_before_fetch.py`.
