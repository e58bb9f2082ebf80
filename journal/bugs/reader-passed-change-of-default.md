# A reader passed a change of a default

## Found by

An independent model tester, script `reader_passes_change_of_default.py`.

## Symptom

A `READ COMMITTED` transaction read a table before and after a migration that had changed a default and updated the rows.

## Cause

The reader compared names, types and checks. It could not compare defaults, because the renaming of a sequence rewrites them without a lock.

## Fix

An `ALTER TABLE` that changes a table marks its exclusive lock, as `LOCK TABLE` does, unless PostgreSQL takes a weaker lock for all its actions. So do `DROP TRIGGER`, and `DROP INDEX` beside another statement.
A tester's `reader_passes_cascaded_drop.py` added every `DROP` of a relation or routine, and the parent of a removed foreign key. `REINDEX` and `CREATE TABLE
... PARTITION OF` mark nothing.
A key that a partition inherits is exempt, as `dropped_partition_fails_reader_of_referenced_table.py` requires.

## Cost

More forms of `ALTER TABLE` give `40001` to open readers of the table.

## Test

That script, in `tests/regressions`, and `reader_passes_drop_of_index.py`.
