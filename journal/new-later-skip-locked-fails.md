# `SKIP LOCKED` after a row lock got `40001` in every retry

## Found by

An independent model tester, report `transaction-fixes`.

## Symptom

Updates of rows that never matched failed 20 of 20 attempts.

## Cause

A regression of the fix of [WRONG-6](wrong-06-skip-locked-misses-rows.md), in no release. Every changed entry
of the searched range counts as missed.

## Fix

`REPEATABLE READ` keeps its snapshot after a row lock, as in PostgreSQL. The failure remains after an advisory
lock and under `READ COMMITTED`.

## Cost

None.

## Test

`SkipLockedTest.RepeatableReadIgnoresLaterCommitsAfterARowLock`.
