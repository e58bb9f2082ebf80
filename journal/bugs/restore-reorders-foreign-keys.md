# A logical restore changed the order of foreign keys

## Found by

An independent model tester, with `logical_restore_reorders_foreign_keys.py`.

## Symptom

A `DELETE` that succeeded in the source failed with `23503` in the restored database.

## Cause

The keys of partitioned tables were created after all others, so that they adopt those of their partitions.

## Fix

The keys are created in the order of the top-level keys, each right after the partitions' keys that it adopts.

## Cost

None. An existing backup keeps the wrong order.

## Test

`tests/regressions/logical_restore_reorders_foreign_keys.py`
