# Restarting the sequence of a large, busy table does not return (open)

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

A one-shot `RESTART` with `setval(s, max(id))` ran until its timeout on 160,000 rows of 1.7 kB, while inserts
went on. It is a regression.

## Cause

Not established. [A fix](new-restart-misses-concurrent-inserts.md) makes such a migration exclude concurrent
writes, but the inserts do not wait, so no freeze seems to be in force.

## Fix

The script showed it in 4 of 4 runs at `b72ad55`, and not in one run at `bffcfe1`, after later changes to
freezes. No fix was attempted. The earlier fix stays, because the migration repeated ids without it.

## Cost

None.

## Test

`tests/known_issues/restart_on_large_busy_table_hangs.py` is expected to fail.
