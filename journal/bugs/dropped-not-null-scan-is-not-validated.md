# `SET NOT NULL` and `DROP NOT NULL` allowed a `SERIALIZABLE` cycle

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

One transaction asserted a condition with a temporary `NOT NULL`. Another inserted a null, and both committed.

## Cause

[The fix for dropped constraints](dropped-constraint-scan-is-not-validated.md) omitted `DROP NOT NULL`.

## Fix

That action also makes the commit validate the scans.

## Cost

As in that fix.

## Test

`tests/regressions/dropped_not_null_scan_is_not_validated.py`
