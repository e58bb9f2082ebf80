# A protected search lost to rows that never matched

## Found by

An independent model tester, as a cost of [protecting searches](skip-locked-search-ignores-lock-rival.md).

## Symptom

Under a lock of route 1, a `SKIP LOCKED` search for its jobs got `40001` whenever a job of route 2 changed.

## Cause

Without an index, the searched range is the whole table, and every changed row counted as missed.

## Fix

The scan gives the transaction a copy of its comparisons between columns and fixed values
(`executor/search_filter.h`). A changed row that fails one is not missed. Other conditions, and values that are
stored outside the row, count as matching. The retry of such a loser [reserves the range](named-lock-retry-starves.md).

## Cost

Such a scan copies its conditions and the definition of its table.

## Test

`SkipLockedTest.ProtectedSearchLosesOnlyToARowThatMayMatch` and
`tests/regressions/protected_search_loses_to_unrelated_row.py`
