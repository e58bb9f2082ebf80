# Restarting the sequence of a large, busy table did not return

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

A one-shot `RESTART` with `setval(s, max(id))` ran until its timeout on 160,000 rows of 1.7 kB, while inserts went
on. It was a regression of [a fix](restart-misses-concurrent-inserts.md).

## Cause

A table was locked instead of frozen up to an estimate of 32,768 leaves, which is also the most that a re-execution
reserves. This table of about 40,000 leaves was estimated below that, so every re-execution lost to an insert.

## Fix

Commit `4063ab2` had lowered the threshold to 8,192, for [table swaps](data-05-migration-discards-writes.md). With
only that threshold raised again, the script showed the hang in 2 of 2 runs.

## Cost

None.

## Test

`tests/regressions/restart_on_large_busy_table_hangs.py`.
