# After a restart, a lagging slot stayed valid

## Found by

An independent model tester, with `restarted_writers_keep_lagging_slot.py`.

## Symptom

Its changes stayed allocated on a low disk.

## Cause

A writer maintained the feed only once its own process had used it.

## Fix

It also does if it finds a slot or a batch at its start.

## Cost

Two page reads at each start.

## Test

`tests/regressions/restarted_writers_keep_lagging_slot.py`
