# At an upgrade, a closed foreign WAL stalled every node without a reason

## Found by

An independent model tester, report `wal-fixes`.

## Symptom

With a shorter foreign `wal/` that ends in a close marker, all nodes kept catching up, and none named the faulty one.

## Cause

The marker was not known to be chosen, and the peers had dropped the entries before it, so nothing conflicted. Its
higher epoch became the position that R2 had to reach, which no intact replica could.

## Fix

E5 also drops the messages of a log whose highest epoch starts at or before a chosen entry of a peer. A stale
marker of the same cluster looks alike, but then some node has a still higher epoch, which lifts the refusal.

## Cost

None.

## Test

`LegacyLogCheckTest.HighestEpochMustFollowEveryChosenEntry`.
