# `nextval` reported an unknown outcome for an aborted transaction

## Found by

A lead of an independent model tester, report `ledger-record`.

## Symptom

A one-shot transaction returned results, and then `08007`, although it had not reached its commit.

## Cause

The error of the independent transaction that reserves a range was passed on. The test shows that; the tester's
record does not prove the same cause.

## Fix

It becomes `57P03`, as for a freeze. An unknown reservation only leaves a gap. `setval` keeps `08007`, because its
effect is visible.

## Cost

None.

## Test

`SequenceCacheTest.UnknownOutcomeOfAReservationIsNotThatOfItsTransaction`.
