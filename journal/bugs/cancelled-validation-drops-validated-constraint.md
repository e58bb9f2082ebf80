# A resumed writer dropped a constraint that another had validated

## Found by

An independent model tester, script `cancelled_add_constraint_drops_validated_constraint.py`.

## Symptom

A writer was paused during an online `ADD CHECK` or `ADD FOREIGN KEY`, and `VALIDATE CONSTRAINT` on another writer completed it. The first then cancelled its statement and dropped the constraint, so violating rows committed.

## Cause

The cleanup spared only a complete index.

## Fix

It spares every complete object, and a constraint that one of the partitioned table has adopted. The latter has no test.

## Cost

None.

## Test

The script, in `tests/regressions`, and `IncompleteChangeTest.FailedValidationKeepsAConstraintThatAnotherHasValidated`.
