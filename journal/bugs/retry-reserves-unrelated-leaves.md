# A retry reserved unrelated leaves, and TPC-C collapsed

## Found by

An independent model tester, report `retry-fixes`, and the benchmarks.

## Symptom

During the retry of an update of row 1 that had taken 3 s, an update of row 15,000 waited 6 s. TPC-C with 384
clients made 40 to 93 new orders/s.

## Cause

`SplitTracker` did not know the right sibling of a leaf without a base image, and reported up to 512 later
leaves as split off. A new order has over 16 pages, so its retry claimed thousands of leaves, also of other
warehouses, at 128 per tick. Everything behind it waited until its ticket timed out after 1 s.

## Fix

Each read of a leaf records its right sibling, and only a chain that ends there counts. A first fix took the
sibling from the cache, but only for long losers of at most 16 pages.

TPC-C commits/s with 4 warehouses and 2 writers, one run each on a busy machine:

| Clients | Before | After |
|---|---|---|
| 12 | 380 | 739 |
| 96 | 95 | 392 |
| 96, replay | 65 | 409 |

## Cost

8 bytes per leaf read.

## Test

`tests/regressions/retry_reserves_unrelated_leaves.py`,
`RetryReservationTest.LargeLoserReservesNoLeafAfterItsRange`
