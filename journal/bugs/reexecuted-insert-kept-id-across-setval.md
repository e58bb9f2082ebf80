# A re-executed insert kept its id across another session's `setval`

## Found by

An independent model tester, script `reexecuted_insert_repeats_id_of_locked_load.py`.

## Symptom

A load locked a table, inserted explicit ids and called `setval(s, max(id))`. A concurrent one-shot or replayed insert then stored one of those ids again, got `23505`, or
lost its row to `ON CONFLICT DO NOTHING`.

## Cause

The insert lost to the lock and ran again after the load, with the sequence value of its first execution. A cached range is discarded after a `setval`, but the logged values were not.

## Fix

`CounterLog` keeps the generation of its values. If the schema version has advanced, `confirm_logged_values` reads the counter, and discards the values of an earlier generation.
Values that precede the transaction's own `setval` are still repeated, because that call has taken effect and reserved them.

## Cost

A re-execution after a schema change reads each counter once. After a `setval`, it skips its earlier values, and a replay that has returned one gets `40001`.

## Test

That script, in `tests/regressions`. It fails without the fix.
