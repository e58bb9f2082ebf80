# A type change turned a stored expression into integer arithmetic

## Found by

An independent model tester, report `sql-clients`.

## Symptom

After `numeric` became `bigint`, `CHECK (cents / 100 <= 10)` accepted 1099, and a unique index on `cents /
100` took 200 and 250 for duplicates.

## Cause

Only the implicit casts of string literals and of the altered column were kept.

## Fix

The type change also writes out the casts of the other operands, from a trace of the binding. An
operand that has two types, as that of `BETWEEN` can, gets none.

The tester of report `planner-fixes` found that the first version missed dates, padded strings and array
elements, which share a text position with their array. Nodes are now numbered instead.

## Cost

None.

## Test

`tests/sql/scripts/ddl_type_changes.sql`
