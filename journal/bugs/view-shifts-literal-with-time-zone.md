# A view changed a literal with a UTC offset that it read in two types

## Found by

An independent model tester, script `view_shifts_literal_with_time_zone.py`.

## Symptom

A view with `'2020-01-01 00:30 +02' BETWEEN a_date AND a_timestamptz` missed rows.

## Cause

The view stored the `timestamptz` in another offset. A date or timestamp ignores the offset, and so read another local time.

## Fix

Such a literal is stored with its own local time and offset.

## Cost

None.

## Test

The script, in `tests/regressions`, and `tests/sql/scripts/ddl_frozen_literals.sql`.
