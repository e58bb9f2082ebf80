# HANG-9: a loser that did not retry blocked other writers

## Found by

An independent model tester, report `transactions`, and also `histories`.

## Symptom

After a loser of 5 s, an unrelated transaction of its connection made an `UPDATE` wait for 10 s.

## Cause

`Runner::begin` gave the reservation to whichever transaction came next.

## Fix

`RetryDetector` ends the reservation at the first statement, up to the first write, that the loser
did not run. It ignores literals and parameters, because a retry computes new ones. The same
statements on other rows needed [another fix](other-rows-keep-reservation.md).

## Cost

A retry that takes another branch before its first write has no reservation until its next loss.

## Test

`RetryReservationTest.AnotherTransactionOfTheLoserDelaysNobody`
