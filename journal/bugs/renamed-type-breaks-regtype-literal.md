# Renaming a type broke its `regtype` literals

## Found by

An independent model tester, report `operator-tools`.

## Symptom

Inserts, views, `cluster verify --tables` and dumps failed with `42704`.

## Cause

Only casts counted as uses of an enumerated type.

## Fix

A literal in a table definition follows the rename. One in a view is a dependency, as a cast is. Either
prevents a drop.

Not covered: `regtype[]` and `regnamespace` literals, and views that an earlier release has stored.

## Cost

A rename that would break such a view gets `0A000`, as SCH11 says.

## Test

`tests/sql/scripts/ddl_enums.sql`
