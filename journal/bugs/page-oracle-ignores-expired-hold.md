# The page oracle rejected a collection after a writer's hold had expired

## Found by

`quorate_simulator --chains --seed 1229` at `639ef82e`: "node 3 lacks a version of page 2 that no writer has released".

## Cause

The checker was wrong. The seed has a `silent_writer_timeout` of 511 ms, and isolates writer 2 at 1.93 s. At 3.00 s, node 3 reports 50 ticks
without its heartbeat, twice the timeout. Writer 1 has a long snapshot, so the versions between those that it lists are collected. At 3.35 s,
writer 2 reads one of them. `PageOracle` accepted such a gap only in the reader's own list.

## Fix

The oracle sees which heartbeats reach each replica with its membership. Only if the reader's slot has been silent at that replica for the timeout do
the lists of other writers count, and only those sent before the silence ended. The seed passes at `639ef82e` with this change.

The oracle measures simulated time, so a pause of the replica also counts as silence.

## Test

`PageOracleDeathTest`
