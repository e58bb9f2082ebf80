# A new slot, `setval` or `remote_apply` failed unrelated transactions

## Found by

An independent model tester, with the three scripts below.

## Symptom

A `READ COMMITTED` transaction that had written got `40001` for a row that had changed before its statement.

## Cause

Each raised the schema version, across which such a transaction could not move its snapshot.

## Fix

The barrier of a slot marks `kUnversionedBarrierTree`. `setval` needs the new version, which makes sessions confirm their ranges. So a snapshot
moves across versions that mark only `kDefinitionNeutralTrees`, and keeps its old version and catalog.

## Cost

Each such move takes the writer's lock.

## Test

`tests/regressions/slot_creation_fails_unrelated_transactions.py`,
`setval_fails_unrelated_transactions.py` and `remote_apply_fails_unrelated_transactions.py`
