# A query through node's `pg-cursor` got `0A000` during `ADD COLUMN`

## Found by

An independent model tester, report `join-portal-fixes`.

## Symptom

Unprepared `SELECT *` queries failed during schema changes.

## Cause

Its portal starts at Bind, because Execute follows a Flush, and that path kept the columns of the Parse.

## Fix

It may change them too, if the Bind directly follows an unnamed Parse.

## Cost

None.

## Test

`tests/regressions/flushed_portal_fails_during_add_column.py`
