# ADMIN-11: Rows that `ADD COLUMN` had widened did not restore

## Found by

An independent model tester, report `backup`.

## Symptom

The restore failed with `row is too big`.

## Cause

Such rows omit the added columns' initial values, but a restored row stored them.

## Fix

The restore script adds the columns of a wide table with the same initial values, and a row that is
too large omits its last fields if they equal those. A backup file of an earlier release lacks the
initial values, as does the output of `pg_dump`, so such a row in them [overflows as a whole](dumps-that-did-not-restore.md).

## Cost

Two more statements for each added column of a table with over 29 columns.

## Test

`RestoreScriptTest.AcceptsARowThatAddedColumnsHaveWidened`.
