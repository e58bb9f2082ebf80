# After a wait for a row, the named locks of its holder were still held

## Found by

An independent model tester, script `waiter_sees_named_locks_of_ended_holder.py`.

## Symptom

`NOWAIT` gave `55P03`, and `SKIP LOCKED` no row, for a row that the waiter had just updated. `pg_try_advisory_xact_lock` returned false.

## Cause

A transaction released its row turns first, and then its named locks, which takes a commit.

## Fix

The turns end last, also for a closed connection, whose named locks are released in the background. That alone would
show held rows to the next holder of an advisory lock. So the writer first stops confirming those turns to `SKIP LOCKED`
and `NOWAIT`, which then wait for their release.

## Cost

A waiting transaction that has named locks holds its rows for one more commit. Not measured.

## Test

The script, in `tests/regressions`.
