# A statement that is described late differs from the rows of its portal (open)

## Found by

An independent model tester, report `self-join-fixes`.

## Symptom

During `ADD COLUMN`, a client describes its portal, sends Flush, and then describes the statement. That answer has the old columns.
No listed driver is known to do so.

## Cause

Since the [fix for flushed portals](flushed-portal-fails-during-add-column.md), the portal can change its columns, but not the statement.

## Fix

The Describe now fails with `0A000`. The earlier fix is kept, because node's `pg-cursor` needs it.

## Test

[Fixed later](../decisions/cursors-refuse-early-rows.md): `tests/regressions/late_statement_description_differs_from_rows.py`.
