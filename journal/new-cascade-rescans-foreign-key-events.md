# An update that cascades to 8,000 rows on three paths takes tens of seconds (open)

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Trigger: a cascade on several paths to rows that the transaction has written. It takes quadratic time: 11 s
for 5,000 rows.

## Cause

`has_later_check` decodes the events for each child row. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/cascade_rescans_foreign_key_events.py`, an expected failure.
