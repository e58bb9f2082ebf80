# A cursor `WITH HOLD` was computed before the deferred triggers

## Found by

A lead of an independent model tester.

## Symptom

A volatile function of the cursor missed the triggers' writes, and `nextval` gave the two their values in the wrong
order.

## Cause

The commit fired the triggers after it had computed the cursors.

## Fix

If such a cursor has side effects, the triggers fire first.

Related leads were compared with PostgreSQL 15 and left unchanged. `TRUNCATE` under the session's own cursor succeeds,
and the cursor returns the rows of its snapshot. `TRUNCATE` with a deferred check succeeds only if that check passes,
and `DISCARD TEMP` drops both tables of the key. A move between partitions without a replica identity fails only if the
feed would need that identity.

## Cost

None.

## Test

`tests/sql/scripts/held_cursor_triggers.sql`
