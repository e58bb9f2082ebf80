# HANG-23: a reservation blocked an unrelated `pg_current_xact_id()`

## Found by

An independent model tester, report `commit-path`.

## Symptom

A transaction that shared no row with a long retry waited for all of it.

## Cause

The retry reserved the page of its former id, which the next transaction was given.

## Fix

A loser reserves neither that page nor, if it is long, those of the lock trees, unless it has lost
on them.

## Cost

None.

## Test

`RetryReservationTest.FormerTransactionIdIsNotReserved`
