# An orphan committed if a trigger or function of its statement changed its primary key

## Cause

A pending foreign key check finds its row by the row key, and passes if that row is gone. A nested `UPDATE` that changed only the primary key
queued no check of its own, because it assumed that no row lacks its parent when a statement starts.

## Fix

While an enclosing statement has foreign key events, a change of the row key checks a row that the transaction has written.

## Test

`tests/regressions/nested_update_moves_orphan.py`
