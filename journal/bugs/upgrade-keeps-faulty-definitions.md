# Definitions of 0.1.0 and 0.2.0 keep fixed bugs

## Found by

An independent model tester, with `upgrade_keeps_faulty_definitions.py`.

## Symptom

A dropped `UNIQUE` stays in force through its twin, a widened `timestamp(0)` default stays rounded, and a view with
`nullif(date, timestamp)::text` returns another text.

## Cause

Those releases stored two constraints and the rounded value. A view does not record its release, so the type of that
call shows only if it is the type of a column.

## Fix

None, and none was built. The stored definitions equal those that a user can create on purpose today, so a repair
would have to guess. The changelog says how to find and repair them.

## Cost

None.

## Test

`tests/known_issues/upgrade_keeps_faulty_definitions.py` is expected to fail.
