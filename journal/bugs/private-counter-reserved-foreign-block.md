# A block of a private counter had another session's values

## Found by

An independent model tester, script `private_counter_reserves_block_of_other_session.py`.

## Symptom

After a deferred `setval`, `setval(s, nextval(s) + n)` covered a value of another table's default. After `ROLLBACK TO`, both committed it.

## Cause

[A private counter](private-counter-repeats-value-of-default.md) skipped foreign values only for the range of a `nextval`.

## Fix

A `nextval` in a statement with `setval` skips all foreign values. A `setval` that follows a `nextval` gets `40001` if it would still pass one. The error alone
would have failed every retry beside steady inserts.

## Cost

A gap, and one more read for each `setval` of a private counter.

## Test

That script, in `tests/regressions`.
