# Reads failed while the only complete replicas had stalled disks

## Found by

Independent model testers.

## Symptom

Four replicas voted, each with a gap, and uncached reads failed. A partition between the complete replicas and the
writer did the same.

## Cause

A replica refused T5 while any peer reported itself as complete. That says nothing about whether the peer answers the
writer.

## Fix

The condition is deleted. A replica with gaps serves whenever a peer can fill them. Writers already ask the complete
replicas first.

## Cost

A hedged read that reaches a replica with gaps costs a peer one more page read, instead of being refused.

## Test

`tests/regressions/stalled_complete_replicas_block_gap_reads.py`
