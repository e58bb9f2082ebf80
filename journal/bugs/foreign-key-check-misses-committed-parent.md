# With waiting, a foreign key check missed a committed parent

## Found by

An independent model tester, script `foreign_key_check_misses_committed_parent.py`.

## Symptom

A transaction inserted a child under a deferred key, and another writer then committed the parent. A later check of that key failed with `23503`.

## Cause

The first check left `KEY SHARE` on the absent key, so later checks did not synchronize. But an insert passes that mode.

## Fix

A check that finds no parent needs a current snapshot, whatever its turn.

## Cost

One round trip for a repeated check of a missing parent.

## Test

The script, in `tests/regressions`.
