# A salvage took a used log for unused, and dropped its commits without a word

## Found by

An audit of the journal, as the cost of [an earlier fix](damaged-wal-prevents-salvage.md).

## Symptom

If damage had taken the first entry of a log that no checkpoint reflected, `force-restart` did not mention that log.

## Cause

The plan knew a used log only by its connected entries and by the checkpoints.

## Fix

A promise also shows that a log was used, and a replay raises it to the epochs of disconnected entries. The command
names each used log without an intact replica, and says that its later entries are lost, before it changes anything. The
entries after the damage cannot be applied, and a refusal would also lose the other logs. If the damage includes every
record of the log, no evidence remains.

## Cost

None.

## Test

`DamagedSalvageTest.LogWhoseFirstEntriesAreDamagedIsReportedAsLost`
