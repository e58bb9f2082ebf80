# A session lock before `BEGIN` starved the retries

## Found by

An independent model tester, as a lead.

## Symptom

No retry got a reservation.

## Cause

Any transaction after a loss consumed the retry state, also `SELECT pg_advisory_lock(1)` or a pool's `SELECT
1`.

## Fix

Single queries and one-shot transactions leave the state to the next interactive transaction. The wait for a
session lock does not count towards the 1 s in which that must begin.

## Cost

A one-shot transaction no longer inherits a loser's priority.

## Test

`RetryReservationTest.AutocommitStatementsBeforeTheRetryKeepItsReservation`
