# DATA-9: A failed `ADD FOREIGN KEY` has deleted rows

## Found by

An independent model tester, report `schema`.

## Symptom

The statement failed with `23503`, but concurrent deletions of parents had cascaded.

## Cause

The online form committed the key, with its actions, before it checked the rows.

## Fix

A key whose action changes rows is added as inside a transaction: by a schema proposal, which performs
no action, and one commit.

## Cost

The table is scanned twice, and a concurrent deletion of a referenced parent fails the statement. `NOT
VALID` and `VALIDATE CONSTRAINT` avoid both. Unmeasured.

## Test

`TableRemovalTest.ForeignKeyThatFailsPerformsNoAction`.
