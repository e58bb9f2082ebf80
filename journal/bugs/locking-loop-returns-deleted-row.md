# A loop over a locking query returned a row that it had deleted

## Found by

An independent model tester, script `locking_query_loop_returns_deleted_row.py`.

## Symptom

A PL/pgSQL `FOR` over a query with `FOR UPDATE` got rows that an earlier iteration had deleted or updated. PostgreSQL skips them, unless it has prefetched them.

## Cause

The loop computes all rows first, and did not keep their locks.

## Fix

`LoopRowSelector` checks the rows where PostgreSQL fetches them: 10 and then 50 at a time, or one at a time where it permits `COMMIT`. Each lock belongs to the result row
that follows it. The rule of cursors, `0A000` after any write to the table if the lock is in a subquery, would have failed working loops over a queue.

## Cost

About 90 bytes and the key for each locked row, which do not spill. A loop that reaches a changed row under `LIMIT` or `OFFSET`, or from a subquery, gets `0A000`
instead of that row.

## Test

The script, moved to `tests/regressions`, `tests/sql/scripts/locking_loops.sql` against PostgreSQL, and `ImplicitLockTest.LoopSkipsARowThatItHasDeleted`.
