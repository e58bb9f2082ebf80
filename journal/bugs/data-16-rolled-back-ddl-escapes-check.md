# DATA-16: After rolled-back DDL, rows escape a concurrent `ADD CHECK`

## Found by

An independent model tester, report `schema`.

## Symptom

Both transactions committed, and rows violated the validated constraint.

## Cause

The commit adopted an empty proposal. That exempted it from C1, although it did not write the catalog
header, which orders schema changes.

## Fix

A transaction that leaves the catalog unchanged has no proposal. `run_proposal` asserts that.

## Cost

None.

## Test

`TableRemovalTest.RolledBackSchemaChangeDoesNotExemptRowsFromANewCheck`.
