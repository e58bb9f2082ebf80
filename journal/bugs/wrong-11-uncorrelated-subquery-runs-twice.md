# WRONG-11: An uncorrelated subquery runs twice

## Found by

An independent model tester, report `queries`.

## Symptom

`IN (SELECT ... ORDER BY random() LIMIT 5)` on a `UNION ALL` matched 10 accounts.

## Cause

One branch used the rows as search keys and another as a filter. Each form ran the subquery and
cached its own result.

## Fix

The search keys are listed from the hash table that the filter uses.

Doing so for every subquery made five million keys fail with `53200` (an independent model tester,
report `query-fixes`; `tests/regressions/in_subquery_keys_exceed_memory.py`). It is now done only for
one that several branches share.

## Cost

Search keys are held twice, in the hash table and in the list. Not measured.

## Test

`tests/sql/scripts/shared_subqueries.sql`, which is compared with PostgreSQL.
