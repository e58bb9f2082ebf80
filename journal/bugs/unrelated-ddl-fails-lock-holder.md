# Any schema change failed the cursor of a session that held an advisory lock

## Found by

An independent model tester, script `unrelated_ddl_fails_read_only_lock_holder.py`.

## Symptom

A read-only cursor that called a `VOLATILE` function got `40001` after an unrelated `CREATE TABLE`.

## Cause

The function's queries took a new snapshot but kept the old catalog, and so had to refuse another schema version.

## Fix

Such a query is planned again with the catalog of its snapshot. It fails only if a relation that the transaction has read has another definition there.
Comparing the dependencies of the plan would have missed the tables of the routines that it calls.

## Cost

A second plan lookup for each such query after a schema change.

## Test

The script, in `tests/regressions`, `RoutineLockTest.RoutineUsesTheCatalogOfItsSnapshot` and `OnlyAChangeOfARelationThatWasReadIsAConflict`.
