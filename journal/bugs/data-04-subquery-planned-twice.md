# DATA-4: A nested `IN` over `UNION ALL` changes the wrong rows

## Found by

An independent model tester, report `queries`.

## Symptom

`country_id = 1` in the innermost subquery was searched as `id = 1`. A `DELETE` removed a row that
did not match.

## Cause

The planner optimized each subquery in place. The optimizer also copies subqueries into joins, and
could copy one that was already optimized. The second pass chose another index and kept the first
one's search keys.

## Fix

Subqueries and common tables are planned on copies, which replace the bound trees only when all
planning has finished. `apply_access_path` asserts that its scan is unplanned.

Rejected: keeping every condition with a subquery above the `UNION ALL`. `WHERE id IN (SELECT ...)`
on a view would then scan all of its tables.

## Cost

One copy of each subquery at planning time. Not measured.

## Test

`tests/sql/scripts/shared_subqueries.sql`, which is compared with PostgreSQL.
