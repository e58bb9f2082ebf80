# A volatile function read the wrong field after a concurrent `DROP COLUMN`

## Found by

An independent model tester, script `routine_reads_shifted_field_after_column_drop.py`.

## Symptom

Under `READ COMMITTED`, `(parcel).destination` gave the origin, and the block committed the wrong rate. It was a regression of the snapshots for a volatile routine's queries.

## Cause

Such a query is planned with the newer catalog, while the routine's arguments and variables keep the older row types. Only its result columns were checked.

## Fix

The query gets `40001` if a field of any row type has another index in the newer catalog.

## Cost

That includes a `DROP COLUMN` of an unrelated table during the calling statement.

## Test

That script, in `tests/regressions`. It fails without the fix.
