# `NOTIFY` fixed the snapshot of its block

## Found by

An independent model tester, as a lead. The script is `notify_fixes_snapshot.py`.

## Symptom

After `BEGIN; NOTIFY jobs`, the first query under `REPEATABLE READ` missed the commits since the `NOTIFY`. PostgreSQL takes no snapshot for it.

## Cause

`NOTIFY` runs as a query of `pg_notify`, so that a replay repeats it.

## Fix

If that query has taken the first snapshot, the next statement that needs one replaces it, as after an advisory lock.

## Cost

One more round trip for such a block. `SET TRANSACTION ISOLATION LEVEL` after `NOTIFY` still fails with `25001`.

## Test

The script, in `tests/regressions`.
