# While other writers restart in a loop, a schema change on a healthy writer times out (open)

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: other writers restart at least once a second. A schema change gets `08007` after 15 s.

## Cause

A regression of the fix of WRONG-17. Every ended epoch extends the wait. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/restarting_writers_block_schema_changes.py`, an expected failure.
