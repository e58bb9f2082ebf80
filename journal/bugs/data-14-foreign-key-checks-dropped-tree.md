# DATA-14: A foreign key is checked against a dropped tree

## Found by

Independent model testers, reports `transactions`, `schema` and `review`.

## Symptom

After `DROP INDEX`, `REINDEX`, `TRUNCATE` or a rewrite, a lagging writer deleted a referenced parent or
inserted an orphan.

## Cause

It validated its search on the old tree, which the other writers no longer maintained.

## Fix

The guard of [DATA-6](data-06-commit-into-dropped-tree.md) covers reads too. An online `REINDEX` keeps
the old tree maintained until every writer reads the new one, and drops it in a further commit.

## Cost

That of DATA-6, and one commit per index of an online `REINDEX`.

## Test

The `ParentDelete` and `ChildInsert` cases of `DroppedTreeTest`.
