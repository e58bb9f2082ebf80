# A child insert before an advisory lock starved its retries

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

A transaction inserted a child, waited for an advisory lock, and updated the parent. All 15 attempts got `40001`.

## Cause

The foreign key check counted as a use of the lost page, so the retry
[kept its reservation](late-advisory-lock-outlasts-reservation.md) during the wait.

## Fix

A key check no longer counts, because an update of the parent does not fail it.

## Cost

None.

## Test

`tests/regressions/child_insert_before_advisory_lock_starves.py`
