# A fast polling loop never ended

## Found by

An independent model tester, with `tight_polling_loop_never_ends.py`.

## Symptom

Under `READ COMMITTED`, a [polling routine](polling-routine-fails-or-never-ends.md) that made over 130,000 reads per second never noticed the awaited commit.

## Cause

Its read log overflowed, so the transaction kept its snapshot. Each further overflow compared the reads without reporting the result,
and restarted the 0.5 s after which `RowTransaction::finish_statement` reports it.

## Fix

A comparison does not restart that interval once the transaction is stale. The loop gets `40001`.

## Cost

A stale transaction of that speed now fails within 0.5 s, like a slower one. With waiting, only a slower loop is repeated instead.
That remainder is `tests/known_issues/tight_polling_loop_gets_conflict.py`; no fix has been attempted.

## Test

The script, in `tests/regressions`.
