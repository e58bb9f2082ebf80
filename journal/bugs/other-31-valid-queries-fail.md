# OTHER-31: Five queries that PostgreSQL answers fail

## Found by

An independent model tester, report `queries`.

## Symptom

They failed with `22P02`, `22012`, `42P08` or `42883`.

## Cause

A condition with any subquery ran after the cast that it guarded. `BETWEEN` copied a parameter
before its type was known. A grouping key matched its own cast to another type, which also merged
the groups `red` and `red ` under a cast to `bpchar`. In the other two, all columns of a derived
table are computed before a filter or `CASE` above it chooses among them.

## Fix

The first three are fixed: an uncorrelated scalar subquery keeps its position, a later copy of a
parameter takes the inferred type, and a key matches only a target that compares alike.

For the other two, a pass after the optimizer copies each expression that can fail into its uses, and moves
the remaining assignments above the filters that do not need them. Running it before the optimizer, as
PostgreSQL does, would move conditions below joins, and fail queries that the release answers. Conditions that
no row can make fail now come first, so `10 / x > 1 AND x <> 0` is answered too.

An expression with a subquery or over 64 nodes is not copied. It, and a sort or grouping key, is still
computed below a join.

An independent model tester (report `planner-fixes`) found that a column of an aggregated or limited subquery
was then computed for each joined row, in quadratic time. As in PostgreSQL, it now stays below the join
(`PlanShapeTest.ColumnOfAnAggregatedOrLimitedSubqueryIsComputedBelowAJoin`).

An independent model tester (report `query-fixes`) found two faults in the first version. A condition
with a subquery also stayed ahead of its own guard; now only one without a call does. And windows and
`DISTINCT ON` still took `code::bpchar` for `code`; such a key now has its own slot.

## Cost

An expression with several uses is evaluated for each, and a sort or hash join holds its inputs. Not measured.

## Test

`tests/sql/scripts/guards_and_inferred_types.sql`, `tests/sql/scripts/guarded_subquery_columns.sql`
