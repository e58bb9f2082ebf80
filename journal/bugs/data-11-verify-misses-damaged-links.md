# DATA-11: `cluster verify --tables` misses a child outside its sibling chain

## Found by

An independent model tester, report `storage`.

## Symptom

A table was reported as consistent while searches of its index failed.

## Cause

The verification only scanned forward, which follows sibling links and ignores most child links.

## Fix

It now checks the levels, key ranges and links of every tree first. `REINDEX TABLE` also rebuilds a
damaged tree of rows or overflow values, from every leaf that any link reaches.

Clusters that commit `9e4685c` had damaged by DATA-1, -3 (an index), -7, -11 (an index, and the rows),
-13 and -15 were reported, and were consistent after the documented repair. It recovered all 14,000 rows
of a table whose scan had returned 13,966. The rows of DATA-7 are lost, and the row updates that DATA-3
lost left no damage to detect.

## Cost

Both read each tree once more. Unmeasured. A damaged tree of rows must fit in one transaction.

## Test

`TableVerificationTest.FindsAndRepairsAChildOutsideTheSiblingChain`,
`TableVerificationTest.RepairKeepsARowThatOnlyASearchFinds`.
