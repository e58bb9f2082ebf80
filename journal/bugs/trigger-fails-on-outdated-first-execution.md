# A trigger's `NOWAIT` got `40001` from an earlier commit

## Found by

An independent model tester, script `trigger_fails_on_outdated_first_execution.py`.

## Symptom

A trigger locked a row whose update another writer had acknowledged before the statement, and failed.

## Cause

The first execution can have an outdated snapshot. It was repeated after that conflict only if the outermost plan had
`NOWAIT`.

## Fix

A statement that has run a nested one is repeated too, up to `quorate.max_retries` times.

## Cost

None.

## Test

The script is in `tests/regressions`.
