# At an upgrade, a foreign close marker replaced the last commit

## Found by

An independent model tester, report `wal-fixes`.

## Symptom

Five intact replicas skipped to the base of one foreign `wal/`, which left a gap in every page store.

## Cause

E5 counted the holders of a chosen entry by its index alone. Our last commit, which the replay did not know to be
chosen, passed for the foreign marker at its index.

## Fix

A holder must also have reached the epoch of the entry.

## Cost

None.

## Test

`LegacyLogCheckTest.EntryOfAnotherEpochAtTheSameIndexIsNoHolder`.
