# The retry of a table rotation repeats ids (open)

## Found by

An independent model tester, report `daily-use`.

## Symptom

A rotation called `nextval` of the old sequence before its first schema change. Its third attempt got 18 after
id 56 had committed, and 25 ids were repeated.

## Cause

The second attempt had reserved a range. A query skips an outdated range only
[after a schema change](new-replaced-sequence-misses-insert.md), or under a session-level advisory lock.

## Fix

Not attempted, for lack of time. The tester suggests discarding a session's ranges when a transaction with a
schema change loses. That would not cover a range from before the first attempt.

## Cost

None.

## Test

`tests/known_issues/retried_rotation_repeats_ids.py` is expected to fail.
