# A logical backup with closed output streams is unrestorable

## Found by

An independent model tester, report `platform`.

## Symptom

`quorate backup --output F >&- 2>&-` exited with 0, and the file started with a progress line.

## Cause

The backup file got the descriptor number of standard error.

## Fix

`main` opens `/dev/null` on each closed standard descriptor, for every command.

## Cost

None.

## Test

`tests/regressions/closed_output_corrupts_logical_backup.py`.
