# A new slot failed unrelated transactions

## Found by

An independent model tester, script `slot_creation_fails_unrelated_transactions.py`.

## Symptom

A `READ COMMITTED` transaction that had written got `40001` for a row that had changed before its statement.

## Cause

The barrier of G4 raised the schema version, across which such a transaction cannot move its snapshot.

## Fix

It marks `kUnversionedBarrierTree`.

## Cost

None.

## Test

`tests/regressions/slot_creation_fails_unrelated_transactions.py`
