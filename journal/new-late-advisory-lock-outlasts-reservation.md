# A retry that reads a table before its advisory lock never commits (open)

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Trigger: a slow transaction reads a table, takes a contended advisory lock, and updates a busy row. Every
retry gets `40001`, and blocks that row meanwhile.

## Cause

The lock's holder waits for the reserved page, and the retry for the lock, until the reservation expires. It
is renewed only if the transaction has read no table. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/late_advisory_lock_outlasts_reservation.py`, an expected failure.
