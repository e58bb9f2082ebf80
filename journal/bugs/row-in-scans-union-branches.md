# A multi-column `IN` on a `UNION ALL` view scanned every branch

## Found by

An independent model tester, report `query-fixes`.

## Symptom

A lookup of a few keys read 200,001 rows.

## Cause

A regression of the fix of [HANG-4](hang-04-exponential-union-plan.md), in no release. A shared subquery never
became a join, and only an `IN` of one column searches an index by list.

## Fix

A simple subquery is copied into the branches again. One with `LIMIT`, grouping or a subquery of its own still
scans them.

## Cost

None.

## Test

`PlanShapeTest.BranchesOfAUnionSearchForTheRowsOfASimpleSubquery`.
