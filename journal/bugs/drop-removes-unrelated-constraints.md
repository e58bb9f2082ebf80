# `DROP FUNCTION` and `DROP INDEX` removed unrelated columns and constraints

## Found by

An independent model tester, script `drop_removes_unrelated_constraints_and_columns.py`.

## Symptom

`DROP FUNCTION ... CASCADE` of an unused overload dropped the defaults, constraints and domains that call another one, with the columns of
those domains. `DROP INDEX` of a partitioned table dropped the primary key of an attached table without `CASCADE`.

## Cause

Stored SQL has no types, so an expression depended on each overload with enough parameters. `drop_index` did not treat an adopted constraint as a dependent.

## Fix

`is_exact_dependency` binds the expression if its name is ambiguous. Drops, renames and new overloads use it. `DROP EXTENSION ... CASCADE` had the same
mistake for a routine with the name of one of its functions. An adopted constraint needs `CASCADE`.

`pg_depend` and the order of a restore still list every candidate, which only adds ordering constraints.

## Cost

One binding for each expression that names an overloaded routine or an extension that is dropped.

## Test

The script, in `tests/regressions`, `tests/sql/scripts/ddl_dependencies.sql` and `tests/sql/scripts/ddl_partition_hierarchies.sql`.
