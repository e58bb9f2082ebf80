# An autocommit query with `FOR UPDATE` in a subquery starved

## Found by

An independent model tester, in a test of the fix of WRONG-5. No release has this bug.

## Symptom

50 of 50 prompt retries got `40001`.

## Cause

Replacing the snapshot for the writing plan discarded the retry state.

## Fix

That of [HANG-13](hang-13-advisory-lock-discards-reservation.md).

## Cost

None.

## Test

`tests/regressions/subquery_lock_discards_reservation.py`
