# One stalled disk added 200 ms to half of a writer's page reads

## Found by

An independent model tester, report `core-histories`.

## Symptom

The median latency of ten updates rose from 18 ms to 1 s.

## Cause

The hedge delay followed a mean latency that included the hedge delay, and the node still said that it served
pages.

## Fix

A latency sample starts at the request to the replica that answers. A node with a stalled checkpoint ranks
last.

## Cost

None.

## Test

`HedgedFetchTest.UnansweredRequestsDoNotRaiseTheHedgeDelay`.
