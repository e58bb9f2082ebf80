# A type change to or from `char(n)` changed a `CHECK` or a partial index

## Found by

An independent model tester, script `type_change_alters_padded_comparison.py`.

## Symptom

Trailing spaces began or ceased to count, so a `CHECK` accepted other rows and a partial unique index a duplicate. From `numeric` to `real`, `IN` changed too.

## Cause

[The casts that a type change writes out](type-change-rereads-number-literals.md) omitted those between `varchar` and `text`, and operands with two types.
`IN` also chose a new common type.

## Fix

Unless both types have one key encoding, `BETWEEN` and `IN` are first replaced by their comparisons, as PostgreSQL stores them. The casts between `varchar` and `text` are kept
if either type is `char(n)`.

## Cost

The stored definition shows `= ANY (ARRAY[...])` or two comparisons afterwards.

## Test

The script, in `tests/regressions`, and `tests/sql/scripts/ddl_type_changes.sql`.
