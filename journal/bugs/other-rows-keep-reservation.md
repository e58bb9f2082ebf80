# The same statements on other rows kept a loser's reservation

## Found by

A review of the fix of [HANG-9](hang-09-reservation-without-retry.md).

## Symptom

Writes to the loser's rows waited for a transaction that did not use them.

## Cause

`RetryDetector` ignores literals and parameters.

## Fix

`RetryMatcher` ends the turn if the first statement that writes the table of the conflict uses none of the
loser's leaves. If that transaction loses on the table too, the next ones keep their turn.

## Cost

A retry that begins with another row each time loses once more.

## Test

`RetryReservationTest.SameStatementsOnOtherRowsDelayNobody`,
`RetryReservationTest.RetryThatBeginsWithAnotherRowEachTimeGetsItsReservation`
