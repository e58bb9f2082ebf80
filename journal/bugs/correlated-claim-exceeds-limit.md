# A claim in a correlated subquery of `WHERE` changed every row

## Found by

An independent model tester, report `join-portal-fixes`.

## Symptom

`UPDATE jobs ... FROM depots WHERE jobs.id = (SELECT ... depots.id ... LIMIT 1 FOR UPDATE)` changed 500 rows instead of 10.

## Cause

Where it was no search key, [the claim](lateral-claim-exceeds-limit.md) ran as a filter for each target row.

## Fix

Such a plan reads all its rows before the first change. A subquery that refers to the target row is unchanged, and can exceed its
limit, as in PostgreSQL.

Report `claim-fixes` showed the same for a claim that is the hash key of a second join, which now counts too. It also saw a claim in the
`FROM` of an `EXISTS` exceed its limit.

[Single evaluation](../decisions/single-evaluation.md) has replaced this fix, and covers that case too.

## Cost

A sort of the changed rows. In such a plan, two outer rows with equal values claim the same rows.

## Test

`tests/regressions/correlated_claim_exceeds_limit.py` and `correlated_claim_with_join_exceeds_limit.py`
