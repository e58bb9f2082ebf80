# Storage nodes never relay the fastest writer's clock

## Found by

An independent model tester, report `node-fixes`.

## Symptom

A restore to a time that was read on an idle writer with a fast clock included a later `DELETE`.

## Cause

The storage node passed a writer's time to `HybridClock::advance_to` as both the reported and the system
time, so nothing was stored. No test depended on the relay.

## Fix

`WriterClocks` keeps the last report of each writer for 10 s. A single maximum would let one wrong time
disable the relay.

## Cost

One pass over the writers for each `sync_logs` request, unmeasured. An idle writer with a fast clock now
advances `now()` on the others, by up to 10 s.

## Test

`tests/regressions/storage_never_relays_writer_clock.py`, `WriterClocksTest`.
