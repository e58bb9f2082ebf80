# A page copy started over at each membership change and restart

## Found by

Independent model testers.

## Symptom

A copy of 30 MB took up to 128 MB beside a drain. A node that restarted more often than it copied a segment never
recovered.

## Cause

A membership change clears the peers' reports (M6). A request without a source ended its sweep, whose position was only
in the memory of its stream.

## Fix

The position after each stored batch is kept per segment, and is written with a checkpoint, under a key of its own. A
sweep continues there if it has a source. The position is discarded when the store may have lost keys, after a forced
restart, and with its segment. A request with unstored pages waits 3 s for a source.

## Cost

A copying node checkpoints up to every 1.5 s. A crash still loses the batch in memory, and those since the last
checkpoint.

## Test

`tests/regressions/membership_change_restarts_page_copy.py` and `tests/regressions/node_restart_repeats_page_copy.py`.
