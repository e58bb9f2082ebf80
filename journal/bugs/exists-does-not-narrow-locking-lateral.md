# A locking `LATERAL` item ran for rows that an `EXISTS` excluded

## Found by

An independent model tester, report `claim-fixes`.

## Symptom

A query of two depots took advisory locks for all 100.

## Cause

The first version of [a fix](lateral-claim-with-exists-exceeds-limit.md) applied every `EXISTS` after a volatile lateral input.

## Fix

One that reads only earlier inputs can start the join again.

## Cost

None.

## Test

`tests/regressions/exists_does_not_narrow_locking_lateral.py`
