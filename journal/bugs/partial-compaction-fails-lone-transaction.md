# Part of a compaction gave 40001 to a small transaction without a rival

## Found by

An independent model tester, as a lead without a script: 3 of 8,500 transactions on a table with an index on time.

## Symptom

A transaction that had scanned the index with validation got `40001` at its `COMMIT`, although no other client used the table.

## Cause

The placement compares the keys of a scanned range by the parity of their entries and markers. Its view can be speculative, and then has only some leaves of
another writer's attempt. It had the entry that a compaction added, and still had the marker that the same compaction erased.

## Fix

`find_change_in_range` restarts the placement if a speculative view shows another parity. Repeated restarts end on a committed view.

## Cost

A real conflict on such a range can take further placements before it is reported.

## Test

`tests/regressions/partial_compaction_fails_lone_transaction.py`
