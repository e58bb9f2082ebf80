# A private counter repeated the value of another session's default

## Found by

An independent model tester, script `private_counter_repeats_value_of_default.py`.

## Symptom

After a deferred `setval`, `nextval` returned a value that another table's default had committed. After `ROLLBACK TO`, it could be stored.

## Cause

A column default does not erase the marker, so the private counter took no notice of its reservation.

## Fix

The private counter records how far its session has moved the shared one, and skips the values that others have reserved beyond that.
Rejected: `40001` at the `nextval`, which reserves no table, so that each retry could fail again.

## Cost

One more read for each range of a private counter, and a gap beside concurrent inserts.

## Test

The script, in `tests/regressions`.
