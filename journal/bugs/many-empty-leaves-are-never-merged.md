# Many empty leaves were never merged

## Found by

An independent model tester, script `many_empty_leaves_are_never_merged.py`.

## Symptom

A table of 10 rows kept 578 MB after the writer that had emptied it stopped.

## Cause

The scan counts were cleared at 65,536 leaves, so none reached 64.

## Fix

After such an overflow, the next 65,536 scanned leaves are queued for the delayed merge.

## Cost

None.

## Test

`tests/regressions/many_empty_leaves_are_never_merged.py`
