# WRONG-1: a re-execution kept its `CACHE 1` value

## Found by

An independent model tester, report `applications`.

## Symptom

A ledger row under `FOR UPDATE` had a lower id than the row that it had read, so the next balance
omitted it.

## Cause

A re-execution or replay read the winner's rows, but repeated the sequence values of the first
execution. Under replay, a loser whose reads were unchanged also committed its old value without any
re-execution.

## Fix

Values of `CACHE 1` are repeated only if they are consecutive and still the newest. A transaction
that has taken one no longer resolves a leaf conflict by comparing rows (`enforce_leaf_conflicts`).

## Cost

One round trip per such sequence and re-execution, and a gap if new values are taken. A replay that
has returned an outdated value gets `40001`. Not measured.

## Test

The tests of ordered values in `ReexecutionTest`
