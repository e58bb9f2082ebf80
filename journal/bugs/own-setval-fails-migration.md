# A lone migration lost to its own schema proposal

## Found by

An independent model tester, report `daily-use`.

## Symptom

A `READ COMMITTED` block of `ALTER TABLE`, `setval` and a final `SKIP LOCKED` got `40001` at every `COMMIT`.

## Cause

The last search was confirmed after the publication of the proposal. `setval` had raised the schema version, so the
confirmation looked for changed trees, and found that publication.

## Fix

That search is confirmed before the publication. `confirm_statement` passed the tests too, but it also compares the
untracked scan of a new index, which must tolerate concurrent writes.

## Cost

Unmeasured.

## Test

`tests/regressions/own_setval_fails_migration.py`.
