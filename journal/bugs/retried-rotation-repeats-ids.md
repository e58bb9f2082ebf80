# The retry of a table rotation repeated ids

## Found by

An independent model tester, report `daily-use`.

## Symptom

A rotation called `nextval` of the old sequence before its first schema change. Its third attempt got 18 after id 56
had committed, and 25 ids were repeated.

## Cause

The second attempt had reserved a range. A query skips an outdated range only [after a schema
change](replaced-sequence-misses-insert.md), or under a session-level advisory lock.

## Fix

A query that takes a cached value records the counter of its range. A commit that replaces the sequence of a column
fails with `40001` if another session has changed that counter. The retry uses no cached range, and a re-execution
does not repeat its values. Discarding the ranges of a loser would not have covered the first attempt.

## Cost

One round trip at such a commit. A transaction that restarts the sequence at an unrelated value can get one needless
`40001`.

## Test

`ReplacedSequenceTest` and `tests/regressions/retried_rotation_repeats_ids.py`.
