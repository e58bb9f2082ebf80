# HANG-24: a `SERIALIZABLE` read waited for a reservation

## Found by

An independent model tester, report `histories`.

## Symptom

A single-row query waited 7.7 s for an open retry.

## Cause

Claims to write exclude the votes that validate a page.

## Fix

On the holder's writer, validations never wait. The first retry of a long interactive transaction
places claims to validate, which exclude only writes.

On other writers, validations still wait for a one-shot or short loser, and for later retries. Their
votes could defeat its commit, so always admitting them would let it starve.

## Cost

Steady validations can cost a long transaction one more retry. Not measured.

## Test

`RetryReservationTest.SerializableReadsDoNotWait`
