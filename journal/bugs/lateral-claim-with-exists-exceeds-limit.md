# A `LATERAL` claim beside an `EXISTS` changed every row

## Found by

An independent model tester, report `join-portal-fixes`.

## Symptom

The statement changed 500 rows instead of 10.

## Cause

The keys of the `EXISTS` became the first input of the join, so [the claim](lateral-claim-exceeds-limit.md) ran for each of them.

## Fix

Beside a volatile lateral input, `EXISTS` and `IN` become inner joins only if they read inputs that are written before it.

The result now rests on [single evaluation](../decisions/single-evaluation.md) instead of the join order.

## Cost

A condition on a later input no longer narrows the rows for which the lateral input runs.

## Test

`tests/regressions/lateral_claim_with_exists_exceeds_limit.py`
