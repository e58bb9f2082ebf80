# A write of an unrelated table gave `40001` to waiting transactions

## Found by

An independent model tester, script `unrelated_optimistic_write_fails_waiting_transaction.py`.

## Symptom

About 40% of the waiting transactions failed beside a session that did not wait, if both wrote published tables or sent notifications.

## Cause

A marked commit passed the last optimistic write of each of its pages on to all others (Q4). The sessions share the last leaf of a lane.

## Fix

A page passes nothing on if the commit only inserts there, or extends a lane of the feed. A system root passes its writes only to new pages.

A log record does not name its tree. So a commit that splits a leaf of the notification tree still passes on the writes of that leaf.

## Cost

The applier decodes the redo of a page that has had an optimistic write. Not measured.

## Test

The script, in `tests/regressions`.
