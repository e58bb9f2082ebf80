# The definition of an index with `shard_by_writer` lacked `INCLUDE`

## Found by

A model developer, by reading the code.

## Symptom

`pg_get_indexdef`, dumps and logical backups omitted the clause.

## Cause

The option replaced the earlier clauses.

## Fix

It follows them.

## Cost

None.

## Test

`RestoreScriptTest.KeepsTheClausesOfAnIndexWithAShardOption`
