# An unchosen marker in an `EpochStartsRecord` looks like another history

## Found by

An independent model tester, as a lead from reading the code.

## Symptom

Two intact logs of commit `9e4685c` conflict (E4), so the upgraded nodes would refuse each other. This was
shown by a unit test only.

## Cause

When a replica of that commit skipped to a peer's base, it recorded the epochs of all entries that it dropped,
unchosen markers included. The upgrade took each of them for a chosen entry.

## Fix

Such a record only says where an epoch started, and claims no entry. It still exposes a node that has later
entries of an earlier epoch, as it did in that commit. Ignoring the record would lose that evidence.

## Cost

An incremental backup whose parent ends at the marker of such an epoch becomes a full one.

## Test

`ReplayedLogTest.UnchosenMarkerAmongEpochStartsIsNoConflict`.
