# `SKIP LOCKED` after a row lock got `40001` in every retry

## Found by

An independent model tester, report `transaction-fixes`.

## Symptom

Updates of rows that never matched failed 20 of 20 attempts.

## Cause

A regression of the fix of [WRONG-6](wrong-06-skip-locked-misses-rows.md), in no release. Every changed entry
of the searched range counts as missed.

## Fix

`REPEATABLE READ` keeps its snapshot after a row lock, as in PostgreSQL.

After an advisory lock and under `READ COMMITTED`, the statement first moves the transaction to a current
snapshot. That requires the checks of a placement between the two snapshots and, under `REPEATABLE READ` or with
replay, the same result for every earlier read. Otherwise the range is compared as before.

Evaluating the search condition on the changed rows was rejected: it misses joins and sorts, and a steady
producer would still fail every retry.

## Cost

The sync round of such a statement now precedes it, and its earlier reads are checked each time.

## Test

`LaterSkipLockedTest` and `SkipLockedTest.RepeatableReadIgnoresLaterCommitsAfterARowLock`.
