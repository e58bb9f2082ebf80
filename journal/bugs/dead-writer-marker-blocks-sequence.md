# The marker of a dead writer blocked a sequence

## Found by

An independent model tester, script `dead_writer_marker_blocks_sequence.py`.

## Symptom

After a crash during the retry of a `RESTART`, each `nextval` under a `statement_timeout` of 5 s timed out.

## Cause

Each statement waited for the marker's whole timeout again, even if the marker's writer was dead.

## Fix

The marker holds its writer's epoch, and nobody waits once that has ended. A session also remembers since when it has waited for a marker.

## Cost

The marker's format, which no release has, is longer.

## Test

The script, in `tests/regressions`.
