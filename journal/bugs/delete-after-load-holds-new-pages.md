# A DELETE after a load keeps the whole load in memory

## Found by

An independent model tester, script `delete_after_load_holds_new_pages.py`.

## Symptom

After a load of 600 MB in the same transaction, the writer grew by 770 MiB. After 2.2 GB, the `DELETE` got `54000`.

## Cause

`PageTransaction::erase` was the only write that never spilled.

## Fix

It calls `finish_write`, as the others do.

## Test

`tests/regressions/delete_after_load_holds_new_pages.py`
