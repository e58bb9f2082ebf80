# DATA-15: Reads through a temporary or rolled-back index are not validated

## Found by

Independent model testers, reports `schema` and `review`.

## Symptom

Orphans and write skew committed if a search used an index that its transaction created, and then
dropped, rebuilt or rolled back.

## Cause

A read of a private tree conflicts with nothing. The commit locked the table only if that tree was still
in its catalog.

## Fix

`UsedTrees` records each read with its table. The commit locks a table that was read through any tree
that its committed definition lacks.

## Cost

Such a transaction conflicts with every write to the table, as it already did if it kept the index.

## Test

`TableExclusionTest.TemporaryIndexDoesNotHideAConcurrentChild`,
`TableExclusionTest.SerializableReadThroughARolledBackIndexIsValidated`.
