# `current_setting` ignores the `set_config` of earlier rows

## Found by

An independent model tester, report `connectors`.

## Symptom

A running total that was kept in a setting stored 100, 20, 3 instead of 100, 120, 123.

## Cause

The planner caches the result of a stable function for the whole execution.

## Fix

A statement that calls `set_config` caches nothing, which also covers functions that read the time
zone.

## Cost

Such a statement evaluates constant subexpressions for each row.

## Test

`tests/sql/scripts/evaluation_order.sql`, which is compared with PostgreSQL.
