# A new or restarted sequence repeated ids that were inserted during its migration

## Found by

A lead of an independent model tester.

## Symptom

After `ADD GENERATED ... AS IDENTITY` or `RESTART`, and `setval(s, max(id))`, inserts got duplicate ids.

## Cause

Until the commit, other sessions took values from the old counter. PostgreSQL makes them wait.

## Fix

A transaction that reads a table and replaces the counter of one of its defaults conflicts with writes to that table.
After report `snapshot-fixes`, that includes inserts that commit later, and a new default with an existing sequence.
`setval(new, nextval(old))` has [its own fix](replaced-sequence-misses-insert.md).

## Cost

Its commit reads the table, and needs a retry on a busy one.

## Test

`TableExclusionTest.NewCounterThatStartsAfterTheRowsLosesToAnInsert`.
