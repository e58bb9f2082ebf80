# The 257th open snapshot of a writer gets 72000 within seconds, without any fault (open)

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: a writer has over 256 long snapshots. The newest get `72000` on a hot page within a minute.

## Cause

Since the fix of HANG-2, a writer lists only its 256 oldest long snapshots. This comes from reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/snapshots_beyond_256_expire_early.py`, an expected failure.
