# A backup with a table named `pg_locks` did not restore

## Found by

A lead of an independent model tester.

## Symptom

`CREATE TABLE public.pg_locks` failed with `42P07`.

## Cause

No relation could have the name of a system table, and release 0.1.0 had no `pg_locks`.

## Fix

A qualified `CREATE TABLE`, `VIEW` or `SEQUENCE` accepts such a name, as PostgreSQL does. Backups qualify them. An
unqualified name in an old view still means the system table, as it does after an upgrade.
An old foreign key to such a table is rejected, and the restore repeats it with the schema `public`.

## Cost

None.

## Test

`RestoreScriptTest.RestoresATableThatASystemTableHides` and `tests/sql/scripts/ddl_dependencies.sql`.
`tests/regressions/released_backup_keeps_faulty_statement.py` has the foreign key.
