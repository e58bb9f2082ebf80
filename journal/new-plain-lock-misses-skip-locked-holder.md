# A plain `FOR UPDATE` and a `SKIP LOCKED` holder of one row both commit (open)

## Found by

An independent model tester, as a lead of report `transactions`. It was reproduced after the fix of DATA-12.

## Symptom

Each transaction saw no claim of a job, locked the job, and inserted a claim into another table. Both
committed.

## Cause

The placement compares the value of a row under a named lock instead of its leaf's version, so that workers on
one page do not conflict. A lock, or a change that is undone, leaves no trace in the value.

## Fix

Not attempted. [DATA-12](data-12-skip-locked-corrupts-index.md) fixed only the corruption of indexes. Rows
have no versions.

## Test

`tests/known_issues/skip_locked_holder_ignores_plain_row_lock.py`, an expected failure.
