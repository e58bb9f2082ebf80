# Concurrent `TRUNCATE` statements stall

## Found by

An independent model tester, script `concurrent_truncates_stall`.

## Symptom

After the fix of DATA-6, ten connections that truncated or reindexed one table waited for up to 11 s.

## Cause

Each proposal stored an outcome, all on one leaf. The winner's cleanup wrote that leaf, which the next
transaction had claimed, and so the two delayed or aborted each other.

## Fix

A proposal that no write can veto stores no outcome. The cleanup vetoes, and locks the guard page, only
while a proposal still applies.

## Cost

The script makes about 900 requests in 15 s instead of 89, and its slowest takes 0.5 s. That is still
several times slower than before the fix of DATA-6.

## Test

`TableRemovalTest.CleanupAfterADropDoesNotAbortTheNextDrop`.
