# A waiting query with a side effect failed on a row that it had only read

## Found by

An independent model tester, script `query_with_side_effect_is_not_protected.py`.

## Symptom

After a write, a query that called `nextval`, `setval` or `pg_notify` got `40001` when another waiting session updated a
row that it had read.

## Cause

Only the reads of plain queries and of repeatable statements were protected (Q4).

## Fix

Every statement that has moved to a current snapshot protects its reads. An unrepeatable waiting statement does so at
its end, unless a nested statement may precede the commit of a holder.

## Cost

None.

## Test

The script is in `tests/regressions`.
