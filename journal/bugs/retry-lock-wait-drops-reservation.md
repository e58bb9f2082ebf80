# A retry that waited over 1 s for its advisory lock lost its reservation

## Found by

An independent model tester, report `job-lock-fixes`.

## Symptom

A transaction waited 1.3 s for an advisory lock, and updated a row that others updated without it. All 12 attempts got `40001`.

## Cause

[An earlier fix](fixed-snapshot-loses-to-lock-holder.md) moved that wait before the retry's start, where it counted
against the 1 s in which a transaction is recognized as a retry.

## Fix

The wait extends that window, for the reservation and for a migration's freeze.

## Cost

None.

## Test

`tests/regressions/retry_lock_wait_drops_reservation.py`. The freeze has no test.
