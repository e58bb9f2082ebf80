# HANG-4: Planning a nested `IN` on a `UNION ALL` view exhausts memory

## Found by

An independent model tester, report `queries`.

## Symptom

Four references to a view of 36 branches ended the writer after 40 s.

## Cause

Each branch turned its copy of the condition into a join with its own copy of the subquery,
recursively.

## Fix

A subquery in a condition that moves into the branches is marked as shared, and never becomes a
join. It has one plan and one result. An index can still search for its rows.

That first version made `(a, b) IN (SELECT ...)` scan every branch (an independent model tester,
report `query-fixes`). Such a subquery is copied again if it has no subquery of its own, and no step
whose rows can depend on the plan. Otherwise it remains a filter.

## Cost

The rows of such a subquery stay in memory, where a join could spill them.

## Test

`PlanShapeTest.BranchesOfAUnionShareOnePlanOfASubquery`: 120 scans before, 6 now.
