# A function read a snapshot from before its own advisory lock

## Found by

An independent model tester, script `function_reads_before_its_advisory_lock.py`.

## Symptom

Under `READ COMMITTED`, a `VOLATILE` function waited for an advisory lock and then missed the previous holder's commit, if a cursor, a `STABLE` function, a `WHEN`
condition or a read-only scan had called it. A seat was booked twice.

## Cause

The statements of such a function use the snapshot of the caller, and the new lock was handled only after the outer statement.

## Fix

Before the transaction's first write, each such query of a session that holds a lock reads a new strong snapshot, as in PostgreSQL, while the caller keeps its own. That
also covers a later fetch, which finds the lock already held. After a write, the lock is handled before the query, so an outdated read gives `40001`.

## Cost

One round trip for each such query while the session holds a lock. Not measured.

## Test

The script, in `tests/regressions`, and `RoutineLockTest`.
