# The scan of a constraint that was dropped again was not validated

## Found by

An independent model tester, report `shipment-record`.

## Symptom

Two `SERIALIZABLE` transactions committed in a cycle. One had added and dropped a constraint that the other
violated.

## Cause

The scan is untracked because the commit repeats it, but only for a constraint that still exists.

## Fix

Under `SERIALIZABLE`, a statement that may drop a constraint makes the commit lock the tables scanned so far, as
`ROLLBACK TO` does.

## Cost

A `SERIALIZABLE` migration that adds an index or constraint, and then drops anything, conflicts with writes to that
table.

## Test

`tests/regressions/dropped_constraint_scan_is_not_validated.py`.
