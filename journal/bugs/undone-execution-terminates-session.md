# An undone execution had terminated a session or prepared a statement

## Found by

An independent model tester, script `undone_execution_terminates_session.py`.

## Symptom

`DELETE ... RETURNING pg_terminate_backend(pid)` ended a worker whose row it then did not match. A trigger's `PREPARE`
got `42P05`.

## Cause

Signals did not call `prepare_side_effect`, and a repetition did not restore the prepared statements.

## Fix

A signal first waits for the rows so far, and makes the statement unrepeatable. A one-shot transaction continues
interactively, because a restart for its second row would lose the first. A repetition uses the undo log of the prepared
statements.

## Cost

After its first signal, a statement gets `40001` if a later row has changed, as after `setval`.

## Test

The script is in `tests/regressions`.
