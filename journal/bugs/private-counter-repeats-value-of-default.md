# A private counter repeated the value of another session's default

## Found by

An independent model tester, script `private_counter_repeats_value_of_default.py`.

## Symptom

After a deferred `setval`, `nextval` returned a value that another table's default had committed. After `ROLLBACK TO`, it could be stored.

## Cause

A column default does not erase the marker, so the private counter took no notice of its reservation.

## Fix

The private counter records how far its session has moved the shared one, and skips the values that others have reserved beyond that.
A first version ignored `is_called` and used the uncommitted direction, as a tester's `private_counter_repeats_uncalled_position.py` and
`private_counter_skips_values_without_rival.py` showed. A forward `setval` [had its own fix](private-counter-reserved-foreign-block.md).
Rejected: `40001` at the `nextval`, which reserves no table, so that each retry could fail again.

## Cost

One more read for each range of a private counter, and a gap beside concurrent inserts.

## Test

The first three scripts, in `tests/regressions`.
