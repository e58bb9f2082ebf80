# A replay runs a function's UNLISTEN after the client's later LISTEN

## Found by

An independent model tester, script `replay_cancels_committed_listen.py`.

## Symptom

The commit succeeded, and the session listened on no channel. `PREPARE` and `DEALLOCATE` were reordered in the same way.

## Cause

A replay repeats the statements of functions, and keeps the effects of the client's own.

## Fix

Such a statement in a function ends the recording, and fails a replay that reaches it.

## Cost

The transaction gets `40001` after a conflict.

## Test

`tests/regressions/replay_cancels_committed_listen.py`
