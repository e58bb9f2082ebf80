# A large commit kept a restarted fourth replica from voting

## Found by

An independent model tester, report `core-histories`.

## Symptom

With one zone down, no writer committed for 26 s after a third node had restarted during a commit of 60 MB.

## Cause

The replica waited for the attempt's decision (V6), and the attempt for the replica's vote, until a timeout
that grows with its size.

## Fix

An attempt fails after 1 s if its quorum needs a replica that waits for it. Nodes that have been silent for 3
s do not count.

## Cost

None.

## Test

`tests/regressions/large_commit_blocks_restarted_replica.py`.
