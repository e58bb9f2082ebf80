# A block reservation undid a restart

## Found by

An independent model tester, script `block_reservation_undoes_sequence_restart.py`.

## Symptom

`setval(s, nextval(s) + n)` moved a sequence back behind an acknowledged `RESTART`, so its values repeated.

## Cause

`nextval` used the old counter, and `setval` the new one. The check for later values read the old counter, which was unchanged until its erasure.

## Fix

A `setval` gets `40001` if another session has replaced the counter from which its transaction has taken a value. A one-shot transaction is executed again.

## Cost

That error.

## Test

That script, in `tests/regressions`.
