# `JOIN ... USING` returned `1` instead of `1.00`

## Found by

An independent model tester, as a lead without a script.

## Symptom

The merged column of an integer and a `numeric` lost its scale.

## Cause

An inner join always took the left value. PostgreSQL takes the side that needs no cast.

## Fix

The same rule.

## Cost

None.

## Test

`tests/sql/scripts/joins.sql`
