# A cursor that had only read got `40001` after its function's advisory lock

## Found by

An independent model tester, script `reading_cursor_fails_after_advisory_lock.py`.

## Symptom

In a block that was not `READ ONLY`, a fetch failed if its `VOLATILE` function waited for a lock and then read the commit of the holder.

## Cause

A scan that calls a volatile routine counts as a write, so the queries of the routine got no snapshot of their own.

## Fix

During a fetch, they get one unless the transaction has really written or changed its catalog. A plain query with such a scan can write at any row, and still
gets `40001` under `quorate.on_conflict = error`.

## Cost

One round trip for each such query while the session holds a lock. Not measured.

## Test

The script, in `tests/regressions`, and `RoutineLockTest`. Its `OutdatedReadOfAWritingCursorIsAConflict` expected the failure. It is replaced by
`CursorThatCallsAVolatileRoutineSeesThePreviousHolder` and `OutdatedReadOfACursorAfterAWriteIsAConflict`.
