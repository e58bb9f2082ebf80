# The retry of a one-row update blocked writes to later rows of its table

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

During the retry of an update of row 1 that had taken 3 s, an update of row 15,000 waited 6 s.

## Cause

The leaves of a loser that buffers its rows have no base images. `SplitTracker` thus did not know
their right siblings, and reported up to 512 later leaves as split off.

## Fix

A long loser of at most 16 pages takes the right siblings from the page cache. A larger loser, or
one whose leaf is no longer cached, can still reserve such leaves.

## Cost

If only the newest version of a leaf is cached, the retry does not reserve the leaves that were
split off it before the loss. Not measured.

## Test

`tests/regressions/retry_reserves_unrelated_leaves.py`
