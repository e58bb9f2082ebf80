# OTHER-31: Five queries that PostgreSQL answers fail (two remain)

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

The other two need the planner to merge a derived table's expressions into their uses. That was not
attempted.

An independent model tester (report `query-fixes`) found two faults in the first version. A condition
with a subquery also stayed ahead of its own guard; now only one without a call does. And windows and
`DISTINCT ON` still took `code::bpchar` for `code`; such a key now has its own slot.

## Cost

None.

## Test

`tests/sql/scripts/guards_and_inferred_types.sql`, and `tests/known_issues/valid_queries_fail.py`
for the two that remain.
