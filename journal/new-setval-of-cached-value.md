# `setval(s, nextval(s) + n)` made a sequence repeat values

## Found by

An independent model tester, report `promise-record`.

## Symptom

The counter moved behind values that another connection had used.

## Cause

`nextval` answered from an old range.

## Fix

In a plan with `setval`, `nextval` discards a range that is not the newest. A `setval` in a later statement of the
transaction gets `40001` instead, or is re-executed. Across transactions, it cannot be told from a deliberate reset.
The first version trusted a range for a whole transaction (report `schema-fixes`); it is now trusted for one statement.
That tester also showed that a row lock, being optimistic, lets a rival take values between the two calls. That is now a
conflict too.

`setval` now also confirms the reads of earlier statements and of `CREATE TABLE AS`, which could be stale.

## Cost

One round trip for such a `nextval`. A constant forward `setval` after `nextval` looks like a large block, so it
can get a needless `40001`: the tester saw 30 in 67 blocks beside three inserting clients.

## Test

`SequenceCacheTest.*BlockAllocation*`, `StaleSetvalTest` and `tests/regressions/setval_under_row_lock_repeats_values.py`.
