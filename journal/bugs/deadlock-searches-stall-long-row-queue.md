# The deadlock searches of 4,000 waiters stalled their queue

## Found by

An independent model tester, script `deadlock_searches_stall_long_row_queue.py`.

## Symptom

The waiters for one row hardly advanced after its holder had committed.

## Cause

Once a second, each of them listed the named locks and built the graph of all waits.

## Fix

A waiter that holds nothing is on no cycle, and does not search. One that holds only rows for which nobody waits ends its search after the shared listing.

## Cost

None. Thousands of waiters that each hold a named lock still read the whole lock table.

## Test

The script, in `tests/regressions`.
