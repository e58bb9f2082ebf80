# ISO-8: A replaced writer process serves reads without a `remote_apply` commit

## Found by

Independent model testers, with the scripts below.

## Symptom

A paused writer was replaced, and resumed within 1 s. It returned an old row after a `remote_apply` commit of
its replacement had returned, also to a role whose privilege had been revoked.

## Cause

C2 waits 1 s after the end of an epoch, but exempted the epochs of the writer's own slot, which another
process can have owned. It also saw no end if a process first read a log in an open epoch, or skipped (T3)
from a close marker across whole epochs.

## Fix

No slot is exempt. A log whose earlier epochs are unknown counts as having just ended one, unless it is in epoch 1.

## Cost

A schema change or `remote_apply` commit in the first second after a writer's restart, or after the loss of its
epoch, takes up to 1 s.

## Test

`tests/regressions/replaced_process_misses_remote_apply.py`, `WriterHealthTest.SchemaChangeOutlastsTheSnapshotsOfAReplacedProcess`
