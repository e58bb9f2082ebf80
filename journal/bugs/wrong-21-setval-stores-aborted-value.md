# WRONG-21: `setval` stored a value that an aborted transaction wrote

## Found by

An independent model tester, report `commit-path`.

## Symptom

`setval(sequence, max(id))` stored the maximum after a `DELETE` that then got `40001`.

## Cause

`setval` commits independently during the execution, whose reads were checked only at its end.

## Fix

If the transaction has read a table, `setval` first calls `TransactionRunner::confirm_reads`. That
waits for the predecessors and confirms the snapshot, or restarts the execution.

## Cost

Up to one round trip. Not measured.

## Test

`SnapshotChoiceTest.SetvalStoresNoUnconfirmedRead` and
`tests/regressions/setval_stores_value_of_aborted_transaction.py`
