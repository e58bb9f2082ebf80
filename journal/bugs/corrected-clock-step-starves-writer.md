# A writer whose clock had once been ahead starved on hot rows

## Found by

An independent model tester, report `platform`.

## Symptom

After a corrected step of one hour, its updates of a shared row timed out.

## Cause

Priorities come from the clock and never decreased, so its claims stayed younger than all others.

## Fix

Priorities follow a clock that steps back by over 1 s. A ticket whose priority is then in use takes
the next one. A clock that stays far ahead is ignored ([ADMIN-8](admin-08-restore-with-clock-skew.md)).

## Cost

None.

## Test

`RetryReservationTest.CorrectedClockStepDoesNotWeakenTheReservation`
