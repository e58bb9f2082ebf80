# A generated column was restored before its input

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

After the fix of ADMIN-13, the restore of such a table failed with `42703`.

## Cause

The script split `CREATE TABLE` at the first column that names a relation, although a generated
column can read later ones.

## Fix

Those columns stay in `CREATE TABLE`, which is now ordered by its dependencies too.

## Cost

None.

## Test

`RestoreScriptTest.CreatesAGeneratedColumnWithTheLaterColumnsThatItReads`.
