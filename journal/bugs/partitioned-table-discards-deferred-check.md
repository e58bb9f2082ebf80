# A statement on a partitioned table discarded a deferred check, and an orphan committed

## Found by

An independent model tester, scripts `partitioned_type_change_discards_deferred_check.py` and `drop_schema_discards_deferred_check.py`.

## Symptom

A transaction inserted an orphan under a deferred key, and widened the column through the partitioned table. Both committed. `DROP CONSTRAINT`, `DROP COLUMN`,
`TRUNCATE`, `DROP TABLE` and `DROP SCHEMA` missed their `55006` too.

## Cause

The table of the statement was compared with that of the check, which is the partition. The type change then gave the key a new id, so the check was skipped.

## Fix

The comparison includes the ancestors of both tables of a key, and follows an inherited key to its source. `TRUNCATE ... CASCADE` and `DROP SCHEMA ... CASCADE` count
with all their tables.

## Cost

None.

## Test

Both scripts, in `tests/regressions`, and `tests/sql/scripts/ddl_partition_hierarchies.sql`.
