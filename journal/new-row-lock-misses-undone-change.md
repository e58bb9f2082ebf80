# `SKIP LOCKED` and `NOWAIT` miss an undone change before their lock (open)

## Found by

A review of the fix for [later changes](new-plain-lock-misses-skip-locked-holder.md).

## Symptom

Under `REPEATABLE READ`, another transaction updates a row between the snapshot and the lock, and leaves its
value the same. The lock is granted, where PostgreSQL gives `40001`.

## Cause

The acquisition compares values, and the watch of the row starts only there.

## Fix

Not attempted. Failing on any change of the leaf would fail nearly every worker of a queue. An exact answer
needs the redo since the snapshot, which writers do not keep.

## Test

`tests/known_issues/row_lock_misses_undone_change.py`, an expected failure.
