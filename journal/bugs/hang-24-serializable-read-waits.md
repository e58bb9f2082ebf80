# HANG-24: a `SERIALIZABLE` read waited for a reservation

## Found by

An independent model tester, report `histories`.

## Symptom

A single-row query waited 7.7 s for an open retry.

## Cause

Claims to write exclude the votes that validate a page.

## Fix

On the holder's writer, validations never wait. For the others, an exclusive ticket downgrades its claims 100
ms after it has got a page. A pending validation could defeat its commit, so it first upgrades them and waits
for the notices. Only the oldest claim decides about a validation, and one that has queued behind a writer
tries again after 120 ms.

A first fix placed claims to validate from the start. It covered only the first retry of a long interactive
transaction, because such claims give several writers a turn at once, and steady validations could starve the
commit.

## Cost

A turn of over 100 ms takes one more round trip per 512 pages.

## Test

`RetryReservationTest.ValidationsDoNotWaitForALaterRetry`,
`HotPageScenario.LongLoserAdmitsSteadyValidationsAndStillCommits`
