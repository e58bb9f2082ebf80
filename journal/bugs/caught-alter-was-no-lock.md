# An `ALTER TABLE` whose error was caught did not count as a lock

## Found by

An independent model tester: `failed_alter_passes_open_write.py`.

## Symptom

Under `READ COMMITTED`, a migration caught `duplicate_object` and then counted the table's rows. It and an open insert both committed, each without the other's row.
PostgreSQL makes the statement wait for the insert before it reports the error.

## Cause

`record_implicit_locks` ran only after a successful statement.

## Fix

It also runs after an error for an existing or missing column, constraint, type or index. A role that does not own the table gets `42501` first, and so fails nobody.

## Cost

That of `IF NOT EXISTS`: if a query follows, the migration loses to a concurrent write, and its end fails the open users of the table.
PostgreSQL releases the lock at the exception, so `40001` is needless for a write that begins after it.

## Not covered

From reading the code: a statement that fails with another error, such as a violated constraint, is still no lock.

## Test

`tests/regressions/failed_alter_passes_open_write.py`
