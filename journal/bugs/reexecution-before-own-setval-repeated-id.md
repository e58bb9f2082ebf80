# A re-execution repeated an id that preceded its own `setval`

## Found by

An independent model tester, with `reexecution_after_own_setval_repeats_id.py`.

## Symptom

`INSERT; SELECT setval(s, max(id))` lost to a load under `LOCK TABLE`, and then stored one of that load's ids.

## Cause

The values before a logged `setval` were repeated without a check of the counter.

## Fix

The log has the generation that its last `setval` wrote. A column default fails with `40001` if the counter has a later one.

## Cost

Such a re-execution reads the counter once. An explicit `nextval` is not checked [in the statement of a `setval`](reexecution-repeated-explicit-nextval.md), so that `setval(s, nextval(s) + n)` gets no new conflict.

## Test

The script, in `tests/regressions`.
