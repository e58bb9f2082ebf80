# ADMIN-24: With a node down, a short restart of the archiver caused a gap

## Found by

An independent model tester, report `backup`.

## Symptom

The archive had a gap after 10 s and 1 MB of commits.

## Cause

At the retention limit, every log lost the same share, so a quiet log lost unarchived entries while a busy one
kept archived ones.

## Fix

Archived entries are dropped first. Unarchived ones are dropped only while they alone exceed the retention.

## Cost

None.

## Test

`StorageLimitTest.ArchivedEntriesAreDroppedBeforeUnarchivedOnes`.
