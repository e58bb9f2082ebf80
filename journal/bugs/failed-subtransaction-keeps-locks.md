# A failed subtransaction kept its locks

## Found by

An independent model tester, as a lead.

## Symptom

Its advisory lock stayed held until `ROLLBACK TO`. PostgreSQL releases it at the error.

## Cause

A failure released locks only in a block without savepoints.

## Fix

It releases those acquired since the last savepoint.

## Cost

None.

## Test

`SavepointLockTest.FailureReleasesTheLocksOfItsSubtransaction`
