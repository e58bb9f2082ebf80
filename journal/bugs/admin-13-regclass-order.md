# ADMIN-13: The restore script named relations before it created them

## Found by

An independent model tester, report `backup`.

## Symptom

A generated column or an index failed with `42P01`.

## Cause

The script had a fixed order of kinds.

## Fix

`RestoreOrder` sorts views, indexes and such columns by their dependencies. Existing backup files
keep their order.

## Cost

None measured.

## Test

`RestoreScriptTest.CreatesRelationsBeforeTheLiteralsThatNameThem`.
