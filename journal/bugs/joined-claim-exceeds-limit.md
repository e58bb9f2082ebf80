# A claim with a `LIMIT` inside a joined subquery changed every row

## Found by

An independent model tester, report `driver-sessions`.

## Symptom

`UPDATE jobs ... WHERE id IN (SELECT ... JOIN (... LIMIT 3 FOR UPDATE) ...)` changed 2,000 rows instead of 3.

## Cause

The join became the inner input of a nested loop, and [each restart returned further rows](lateral-claim-exceeds-limit.md).

## Fix

An input with a claim counts as volatile, so it is read once and hashed.

The result now rests on [single evaluation](../decisions/single-evaluation.md) instead of the join order.

## Cost

The outer rows cannot narrow such an input through an index.

## Test

`tests/regressions/joined_claim_exceeds_limit.py`
