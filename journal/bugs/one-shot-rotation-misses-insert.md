# A one-shot rotation missed an insert after its nextval, and repeated ids

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

One query string took `nextval` of a table's sequence, replaced the table, and started the new sequence at that value.
An insert committed between the `nextval` and the first schema change. The new table repeated its ids.

## Cause

The commit compared the counter only for a value from an older cached range, and left later inserts to the lock on the
table. But a one-shot snapshot can move, and the schema change moved it past the insert.

## Fix

The commit of a one-shot rotation also compares the counter for a new value. If another session has reserved values
since, the transaction is executed again with a strong snapshot, which cannot move and so needs no such comparison.

## Cost

One more round trip for such a rotation, and a re-execution on a busy table. Beside three inserting clients, 25 of 25
rotations committed.

The first version omitted the comparison [after a failed block](one-shot-rotation-after-failed-block.md).

## Test

`tests/regressions/one_shot_rotation_misses_insert.py`
