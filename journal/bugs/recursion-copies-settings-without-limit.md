# Copies of the settings exhausted a writer's memory

## Found by

An independent model tester, script `recursion_copies_settings_without_limit.py`.

## Symptom

Each level of a recursive function kept a copy of a setting of 20 MB.

## Cause

No limit counted the copies that `SET` clauses, handlers and savepoints keep.

## Fix

A session counts its live copies, and an assignment fails with `53200` beyond 512 MiB.

## Cost

The limit is per session, and is not a part of the writer's memory pool.

## Test

The script is in `tests/regressions`.
