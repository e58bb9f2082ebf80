# An update that cascades to 8,000 rows on three paths takes tens of seconds

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Trigger: a cascade on several paths to rows that the transaction has written. It takes quadratic time: 11 s
for 5,000 rows.

## Cause

`has_later_check` decodes the events for each child row.

## Fix

From its second call on, it indexes the events by constraint and row, and decodes each once.

## Cost

About 70 bytes per event of such a statement, which cannot spill.

## Test

`tests/regressions/cascade_rescans_foreign_key_events.py`.
