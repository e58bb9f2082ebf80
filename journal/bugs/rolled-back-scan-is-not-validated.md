# `SERIALIZABLE` did not validate the scan of a rolled-back constraint

## Found by

A lead of an independent model tester, report `ledger-record`.

## Symptom

A transaction tested a table by `ADD CHECK` in a savepoint, rolled that back, and committed a cycle. PostgreSQL 15
gives `40001`.

## Cause

The scan is untracked, because the commit checks the constraint again. After the rollback there is none to check.

## Fix

Under `SERIALIZABLE`, `ROLLBACK TO` makes the commit lock each table that a schema change has scanned.

## Cost

That includes scans before the savepoint, so such a migration needs a retry on a busy table.

## Test

`TableExclusionTest.SerializableScanOfARolledBackConstraintIsValidated`.
