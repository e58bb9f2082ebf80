# The failed commit of a retry waited for its own reservation

## Found by

An independent model tester, script `failed_migration_retry_waits_for_own_reservation.py`.

## Symptom

A retried migration got its `23514` only after twice the duration of its first attempt. Nobody could write its pages meanwhile.

## Cause

The failed commit erases its schema proposal through another runner, which queued behind the session's reservation.

## Fix

The reservation ends first.

## Cost

None.

## Test

That script, in `tests/regressions`.
