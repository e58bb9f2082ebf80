# A sleeping function got `40001` instead of waiting for a row

## Found by

An independent model tester, script `sleeping_routine_gets_conflict_after_wait.py`.

## Symptom

With waiting, a function under a scan got `40001` if it had slept for 0.5 s and then updated a row that its holder changed. This was a regression of 349963d9.

## Cause

To end a polling loop, any statement after that time made the enclosing one unrepeatable.

## Fix

A write keeps the repetition once the transaction has written a row. Exempting every write was tried first, and made a loop that polls with `UPDATE` run forever.

## Cost

A loop that polls only with `UPDATE`, after an earlier write, ran until its timeout, and other polling loops that write or lock got `40001`.
[A later fix](polling-routine-fails-or-never-ends.md) ends both.

## Test

The script, in `tests/regressions`.
