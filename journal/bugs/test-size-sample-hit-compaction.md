# A test measured a page store during a compaction

## Found by

`stopped_writer_retains_freed_pages.py`, which failed once among 16 scripts on 10 cores.

## Symptom

It measured 38 MiB against a limit of 30.

## Cause

An error of the test. Sampled every 60 ms, the store has 9 to 28 MiB, with single samples of up to 36 directly before a compaction frees its input. Release
0.2.0, which has the bug, stays above 68.

## Fix

The script compares the median of 2 s with the same limit.

## Cost

None.

## Test

That script.
