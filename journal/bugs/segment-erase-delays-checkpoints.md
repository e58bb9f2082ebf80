# Erasing a large segment delays checkpoints as a stalled disk does

## Found by

An independent model tester, as a lead from reading the code.

## Symptom

In a unit test, erasing 960 MB took the store's only write thread for 2.3 s. A checkpoint that waits 3 s makes the
node report a stalled disk.

## Cause

One call read every page of the segment that shared a table file with another segment.

## Fix

A call erases 16 MiB of those, and the reclaimer's next pass continues at the first remaining page. Starting at the
segment's first page could drop the file with the previous tombstones. Letting writes overtake one long erase
was rejected: if the segment is assigned again meanwhile, the erase would take its new pages.

## Cost

That part of the space returns more slowly.

## Test

`RocksDbStoreTest.LargeRangeIsErasedInSteps`.
