# An `UPDATE` skips rows of a locking subquery on its own table

## Found by

Independent model testers, reports `claim-fixes` and `self-join-fixes`.

## Symptom

A swap of two positions stores one of them twice, a `LATERAL` lookup stores NULL, and an `EXISTS` misses its row. Some plans of
PostgreSQL 15 do the same.

## Cause

A locking clause skips the rows that its statement has changed, and it runs between the changes.

## Fix

Two attempts were undone. Treating each such input as volatile [locked unrelated rows](locking-lookup-locks-unrelated-rows.md).

Reading the whole input before the first change broke statements that have one result in every plan of PostgreSQL. A `DELETE` of
duplicates removed the last copy, a locking guard saw no earlier change, and `currval` repeated a value.

The third attempt is [single evaluation](../decisions/single-evaluation.md): the clause ignores the changes after its first row, and a guard that
refers to the target row fails with `0A000`.

## Test

In `tests/regressions`: `locking_self_join_skips_rows.py`, `locking_lookup_of_target_stores_null.py`,
`locking_common_table_skips_rows.py` and `locking_exists_skips_joined_rows.py`.

In `tests/regressions`, these fail with the second attempt: `locking_semijoin_deletes_last_duplicate.py`,
`locking_self_join_bypasses_guard.py` and `locking_self_join_repeats_currval.py`.
