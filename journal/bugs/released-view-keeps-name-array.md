# A type rename broke a view of an earlier release

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

A view with a `regtype` or `regtype[]` literal failed with `42704` after the rename. Its dump did not load even
without one.

## Cause

Such a view has no stored dependency on the type, and its array is one literal.

## Fix

A rename or drop of a type, and a drop of a schema, first add that dependency and expand the array. A dump expands
it too.

## Cost

Those statements bind every view once.

## Test

`StoredDefinitionTest.ReleasedViewFollowsARenamedType`.
