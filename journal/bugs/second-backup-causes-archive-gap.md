# A backup into a second repository caused a gap in the first archive

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

An archiver that stopped for 17 s had a gap, at under a third of `log_retention_mb`.

## Cause

The abandoned hold made every entry count as unarchived, so the largest log lost the live archiver's entries.

## Fix

Entries that any archive has are dropped before those that none has. This ranks two archives, not three.

## Test

`StorageLimitTest.AbandonedArchiveCausesNoGapInACurrentOne`.
