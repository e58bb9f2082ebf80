# Recreating a sequence failed inserts into unrelated tables

## Found by

An independent model tester, script `recreated_sequence_fails_unrelated_inserts.py`.

## Symptom

After a write under `READ COMMITTED`, an insert with a serial default got `40001` if another session had recreated any table with a serial column.

## Cause

The [check for a replaced sequence](read-committed-misses-new-table.md) applied to every plan with a volatile system function.

## Fix

It omits a default whose sequence is a constant, because that names it by id.

## Cost

None. An explicit `nextval` still gets that `40001`.

## Test

The script, in `tests/regressions`.
