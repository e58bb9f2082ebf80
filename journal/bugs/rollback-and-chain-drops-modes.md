# `ROLLBACK AND CHAIN` after an error dropped inherited modes

## Found by

An independent model tester, report `connectors`.

## Symptom

A chain of `SERIALIZABLE READ ONLY` transactions continued with the defaults after its first
failure.

## Cause

A failed block passed on no modes. PostgreSQL undoes only those that the block set itself.

## Fix

It passes on those that it inherited.

## Cost

None.

## Test

`SnapshotChoiceTest.FailedTransactionChainsTheModesThatItInherited`
