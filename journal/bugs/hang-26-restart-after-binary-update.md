# HANG-26: A writer whose binary was replaced exited at a forced restart

## Found by

An independent model tester, report `recovery`.

## Symptom

"cannot execute .../quorate (deleted)".

## Cause

It executed the target of the link `/proc/self/exe`.

## Fix

If that fails, it executes the link itself, which is the old binary.

## Cost

None.

## Test

`tests/regressions/writer_exits_at_forced_restart_after_binary_update.py`.
