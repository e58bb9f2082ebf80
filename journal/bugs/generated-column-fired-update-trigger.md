# A trigger on `UPDATE OF` a generated column fired for every `UPDATE`

## Found by

An independent model tester, script `generated_column_trigger_fires_on_every_update.py`.

## Symptom

An `UPDATE` of an invoice's status posted its generated total to a ledger again.

## Cause

The binder marked every generated column as assigned, and `UPDATE OF` is matched against that mask.

## Fix

An `UPDATE` assigns a generated column only if it names it or an input, or if the table has a `BEFORE UPDATE` row trigger, as in PostgreSQL 15. Such a trigger on one
partition counts for all, because the same mask decides what is written. `ON CONFLICT` and `MERGE` still assign them all, as there.

The first version still computed the column for `RETURNING` and `CHECK`, which differs from the stored value once an expression's result has changed
(another tester, `update_returns_unstored_generated_value.py`). It now reads the old value, except on a partitioned table with a `BEFORE INSERT` row trigger.

## Cost

None.

## Test

Both scripts, in `tests/regressions`. Each fails without its fix.
