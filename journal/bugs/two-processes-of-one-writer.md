# HANG-5: Two processes of one writer disable each other

## Found by

Independent model testers, with the scripts below.

## Symptom

A paused writer was replaced and resumed. Both processes answered `57P03`, and the slot used 10 to 25 epochs a second.

## Cause

A storage node keeps one connection per node. Each process replaced the other's, which ended the owner's lease.

## Fix

The greeting has the process's start time, and a node refuses an earlier process while a later one is connected.
The refused process learns that from the peer's greeting, logs it once and backs off.

Keeping the process that is connected was rejected: after restarts of storage nodes, each process could keep three, and neither have a quorum.

## Cost

A second process that is started by mistake takes the slot from the first. If the clock of a replacement is behind the start of a
silent predecessor, the takeover waits for the 3 s after which a silent connection is closed.

## Test

`tests/regressions/resumed_process_disables_its_replacement.py`
