# A filter on a computed column locks the rows that it rejects

## Found by

An independent model tester, as a lead without a script. The name of the report was not recorded.

## Symptom

A query of one job through a `SKIP LOCKED` subquery or view held every job, so other workers found none.

## Cause

The planner moved a condition below the lock only if it read stored columns.

## Fix

Above a lock, the planner copies the expression of a computed column into the condition, unless it is
volatile, has a subquery, or exceeds 1,000 nodes.

## Cost

The expression is evaluated twice for the returned rows.

## Test

`tests/regressions/computed_filter_locks_every_row.py`.
