# `ROLLUP` evaluates a volatile key for each grouping set

## Found by

An independent model tester, report `connectors`.

## Symptom

With `random()` in a key, subtotals differed from the sums of their rows.

## Cause

Keys were computed above the join that copies each row for each set.

## Fix

A volatile key is computed below that join.

## Cost

None.

## Test

`tests/sql/scripts/evaluation_order.sql`, which is compared with PostgreSQL.
