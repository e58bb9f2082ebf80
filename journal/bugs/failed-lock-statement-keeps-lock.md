# `pg_advisory_lock` failed after a slow grant, and kept the lock

## Found by

An independent model tester, from reading the fix of [a similar bug](timeout-after-grant-keeps-lock.md).

## Symptom

Under `READ COMMITTED` after a write, a statement that had waited over 500 ms got `40001`, and its session held
the lock. A timeout could end the same wait with `57014`.

## Cause

Recording the new lock began a statement, which first confirmed the reads of the previous one.

## Fix

That confirmation is left to the next statement or to the commit.

## Cost

None.

## Test

`tests/regressions/failed_lock_statement_keeps_lock.py`
