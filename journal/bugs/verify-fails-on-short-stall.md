# `cluster verify` fails during a short stall

## Found by

One run each of the fault scenarios `replace_destroyed_storage` and `lose_zone_during_moves`.

## Symptom

`no node that knows the membership is running`, and with `--tables`, `no writer is up`, although every
node ran. The logs have no line for the last 2.7 s and 1.8 s, so the overloaded machine had probably
stalled. That was not established.

## Cause

The command allows 5 s for its other calls, but relied on single status queries, with the 1.2 s of
`cluster status`.

## Fix

Those queries have 5 s too, and `--tables` waits that long for a writer.

## Cost

With a paused or unreachable node, the command takes up to 8 s longer.

## Test

`tests/regressions/verify_fails_on_short_stall.py`.
