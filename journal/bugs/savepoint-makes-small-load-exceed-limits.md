# A savepoint made a small load exceed the limits

## Found by

An independent model tester, script `savepoint_makes_small_load_exceed_limits.py`.

## Symptom

Loads of 32 to 120 MB got `54000` under or after a savepoint.

## Cause

Each write of a spilled page added an undo record, which counted as a page. The threshold for the next spill included the copies of a
savepoint that had ended. Retained pages were spilled at the commit only if a savepoint was still open.

## Fix

A spill removes the undo records of its pages, the threshold falls with the page count, and every execution that had a savepoint spills the retained pages.

## Cost

None.

## Test

`tests/regressions/savepoint_makes_small_load_exceed_limits.py`
