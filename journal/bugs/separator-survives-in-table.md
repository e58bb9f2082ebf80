# A separator survived `ROLLBACK TO` in a table's own tree

## Found by

An independent model tester, report `core-histories`.

## Symptom

After a timeout and `ROLLBACK TO`, the committed table had lost rows.

## Cause

That of [DATA-11](data-11-separator-survives-rollback.md).

## Fix

That of DATA-11.

## Test

`PrivateStateTest.RollbackDiscardsTheSeparatorsOfAnInterruptedWrite`.
