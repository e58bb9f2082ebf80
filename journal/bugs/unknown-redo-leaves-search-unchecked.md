# A lock without redo history left searches unchecked

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

Under `REPEATABLE READ`, `NOWAIT` passed an update that kept the value, and `SKIP LOCKED` missed the updater's job.

## Cause

Beyond the [redo history](row-lock-misses-undone-change.md), the commit validates all reads, but it omitted those searches.

## Fix

It checks them too.

## Cost

Such a transaction gets `40001` for a new job in the searched range.

## Test

`tests/regressions/unknown_redo_leaves_search_unchecked.py`
