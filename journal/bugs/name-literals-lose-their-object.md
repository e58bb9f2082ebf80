# `regtype[]` and `regnamespace` literals lost their object

## Found by

Independent model testers.

## Symptom

After a rename or drop, the definition failed, also in a dump. `DROP TYPE ... CASCADE` failed with `2BP01` if a
default, constraint or index named the type.

## Cause

Only `regclass[]` was stored by element, and schemas had no dependents. Types had their own search for dependents,
which could not cascade.

## Fix

All three kinds of array are stored by element, and those in expressions of earlier releases are expanded when they
are parsed. Types and schemas use the cascade of relations. A `regtype` literal in a view follows a rename. A view
of an earlier release needed [another fix](released-view-keeps-name-array.md), and a generated column is still not dropped.

## Cost

An element of an array literal prevents a drop without `CASCADE`. In PostgreSQL it becomes a number.

## Test

`tests/sql/scripts/ddl_dependencies.sql`, `test_dump_restores_definitions` and
`tests/regressions/renamed_type_breaks_regtype_array.py`.
