# A large DELETE of parent rows lost to FOR UPDATE of any other row of the table

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

Trigger: a transaction of over 16 MiB, or with DDL, deletes or locks many rows that a foreign key references.
It loses to any `FOR UPDATE` of that table, and its retry blocks them all.

## Cause

A regression of the fix of [WRONG-2](wrong-02-parent-lock-ignores-open-child.md). All keys of an index share a
few marker pages, on which a transaction that does not buffer its writes conflicts by page.

## Fix

A transaction on private leaves writes no marker page, unless it is a short one-shot transaction with few
markers. It lists its markers in its log entry instead, in the redo of a new page that it frees at once
(`txn/locks/marker_notices.h`). Each writer keeps the last entry of every listed marker in memory, and a placement
compares that with its snapshot.

One marker per table for all large transactions was rejected: they would conflict with each other.

## Cost

One tombstone per 256 markers. No transaction can build on such a one before it has committed. A writer
remembers 262,144 markers; beyond that, the children that are open then conflict by their parent's leaf.

## Test

`ReferencedKeysTest` and `tests/regressions/key_markers_conflict_by_page.py`.
