# A stalled command reports every node as down

## Found by

Runs of the cluster tests at a load of 130 on 32 cores, with threads delayed at random. In one of them, `add-node` failed
with `no node that knows the membership is running`, although all ten nodes were serving a load.

## Cause

The timeout of 1.2 s was one timer, which also ran while the command itself got no processor. That this caused the
one failure is an inference: its output was the only evidence.

## Fix

`ControlClient::call_nodes` waits in steps of 100 ms, so a stall of the caller uses up one step.

## Test

`ControlClientTest.StallOfTheClientDoesNotCountAgainstTheNode`.
