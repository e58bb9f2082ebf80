# Rows did not match the description of their statement

## Found by

An independent model tester, report `claim-fixes`.

## Symptom

During `ADD COLUMN`, a client that described the statement after its Bind got rows with another number of columns.

## Cause

The [fix for flushed portals](flushed-portal-fails-during-add-column.md) let the portal change its columns, but not the statement.

## Fix

The portal keeps them if such a Describe follows its Bind, or if nothing does yet.

## Cost

Such a client gets `0A000` during a schema change. No listed driver is known to use that order.

## Test

`tests/regressions/described_statement_differs_from_portal_rows.py`
