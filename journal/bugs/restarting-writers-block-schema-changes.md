# While other writers restart in a loop, a schema change on a healthy writer times out

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: other writers restart at least once a second. A schema change gets `08007` after 15 s.

## Cause

A regression of the fix of WRONG-17. Every ended epoch extends the wait.

## Fix

By S4, every snapshot that is taken over 1 s after the change was chosen includes it. The wait for ended epochs
stops then.

## Cost

None.

## Test

`UnlinkedWriterTest.SchemaChangeEndsWhileAnotherWriterKeepsRestarting` and
`tests/regressions/restarting_writers_block_schema_changes.py`.
