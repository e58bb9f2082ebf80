# A scan of an index on time repeats a row without end

## Found by

An independent model tester, script `sharded_scan_repeats_row_with_marker.py`.

## Symptom

`INSERT ... SELECT` from the same table, with a trigger, inserted one row again and again until its `LIMIT` or timeout.

## Cause

After each write, the scan restarted just after its last key. A marker is that key with a stamp, so it was still in the
range, whereas the entry was not. The merge then counted the markers alone. The same parity error could return a deleted row.

## Fix

`MergingCursor` applies the lower bound to logical keys, for every caller. Only the parallel ranges of a table's verification can
end just after a key. A wrong count there makes a digest differ, and the whole index is then compared entry by entry.

## Cost

One comparison for each marker.

## Test

`sharded_scan_repeats_row_with_marker.py`
