# WRONG-26: A generated `interval::text` column depends on the session

## Found by

An independent model tester, report `recovery`.

## Symptom

Equal intervals passed a unique constraint on the column.

## Cause

Only index expressions were evaluated with the default `IntervalStyle`.

## Fix

Generated columns are too, in writes and in `ADD COLUMN`. Refusing the cast would break backups of
release 0.1.0.

## Cost

None.

## Test

`StoredDefinitionTest.GeneratedColumnsIgnoreIntervalStyle`.
