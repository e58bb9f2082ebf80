# A `LATERAL` claim with a `LIMIT` changed every row

## Found by

An independent model tester, report `driver-sessions`.

## Symptom

`UPDATE jobs ... FROM depots, LATERAL (... LIMIT 2 FOR UPDATE)` changed 2,000 rows instead of 20, and `DELETE` emptied the table.
A `LATERAL` item with `nextval` gave each joined charge a number of its own, as some plans of PostgreSQL do.

## Cause

The planner joined the target first, so the subquery ran once for each of its rows. A locking clause skips the rows that its
statement has changed, so each run returned further rows.

## Fix

An input with [a claim](locking-lookup-locks-unrelated-rows.md) counts as volatile. No input that is written after a volatile lateral one
is joined before it, unless it has at most one matching row. The target counts as written last.

Reading the whole join before the first change was rejected: two workers of one depot would then get the same job.

The result now rests on [single evaluation](../decisions/single-evaluation.md) instead of the join order.

## Cost

A later join no longer narrows the rows for which such an item runs, unless it is by a unique key. The statement can then take
longer, lock more rows and use more sequence values.

## Test

`tests/regressions/lateral_claim_exceeds_limit.py` and `lateral_volatile_runs_per_joined_row.py`
