# Some output of `pg_dump` did not load

## Found by

Leads of independent model testers, and a comparison of 27 definitions before and after a dump.

## Symptom

1. Rows that `ADD COLUMN ... DEFAULT` had widened got `54000`.
2. After `ADD COLUMN`, a view with a qualified name beside `TABLE t` or a `NATURAL` join was refused.
3. A generated column that names its own table got `42P01`.

## Cause

1. A dump has no initial values, and a row of small values had to fit an entry.
2. `TABLE` has no wildcard to expand, and a common table cannot hide a qualified name.
3. The expression was bound before its table existed.

## Fix

1. Such a row is one overflow value. Deriving initial values from defaults would fail after `DROP DEFAULT`.
2. `TABLE` becomes `SELECT * FROM`, and the qualifier `public` is removed.
3. It is bound with the defaults.

Three dumps with a `regclass` that names an index still fail. They fail from PostgreSQL to PostgreSQL too, and a logical
backup restores them.

## Cost

A new form of stored row, which earlier releases cannot read. Each read of such a row fetches all its chunks.

## Test

`TableVerificationTest.RowOfManySmallValuesCanExceedAnEntry`, `test_dump_restores_definitions` and
`RestoreScriptTest.GenerationExpressionOfANewTableCanNameThatTable`.
