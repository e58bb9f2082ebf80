# HANG-14: a `NOWAIT` retry waited for its own reservation

## Found by

An independent model tester, report `histories`.

## Symptom

`FOR UPDATE NOWAIT` blocked until the reservation had expired, and the retry then lost.

## Cause

The lock request is an independent transaction that validates the row's leaf, and a turn blocked
validations too.

## Fix

On the holder's writer, an attempt that only validates a reserved page does not wait.

## Cost

None.

## Test

`PromptRetryTest`
