# An upsert did not lock a row that its `WHERE` rejected

## Found by

An independent model tester, report `promise-record`.

## Symptom

A get-or-create transaction and the deletion of its row both committed, and left an orphan.

## Cause

The conflicting row was only read. PostgreSQL locks it before it evaluates the condition.

## Fix

The row is locked as by `FOR NO KEY UPDATE`.

## Cost

An upsert that changes nothing now conflicts with the writes to its page. `DO NOTHING` does not. Not measured.

## Test

`RowLockingTest.UpsertLocksARowThatItsConditionRejects`
