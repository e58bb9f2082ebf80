# After a write, READ COMMITTED misses a new table

## Found by

An independent model tester, script `read_committed_misses_new_table.py`.

## Symptom

A query of a table that another session had created gave `42P01`, and `to_regclass` gave NULL. A routine that tested for the table committed the wrong result.

## Cause

The snapshot and its catalog stay after a schema change, and the use of the catalog was no read.

## Fix

`record_catalog_read` logs a read of the catalog's tree, which is confirmed and validated like any other. Errors of class 42, missing schemas,
`to_regclass`, `to_regtype`, system tables and DDL call it. Failing every statement after any schema change was rejected, because unrelated transactions would starve.

A second tester showed that a name which still resolved kept its old meaning: a replaced function's value was stored, and a row for a new partition was refused
(`query_after_write_uses_old_catalog.py`). `check_kept_catalog` now fails a query if one of its relations, or any routine or type, differs in the writer's newest catalog.
A third tester showed that it missed a renamed sequence (`query_after_write_uses_renamed_sequence.py`), and that comparing the roles too let each `GRANT` fail
every open transaction (`grant_fails_unrelated_transactions.py`). Both are fixed.
A query that reads no table does not wait for a sync point first. Moving the snapshot across a catalog change would need no error at all.

## Cost

Such a transaction gets `40001` if any schema change commits before it does.

## Test

Both scripts in `tests/regressions`, and `StatementSnapshotTest.OldCatalogDoesNotHideANewTable`
