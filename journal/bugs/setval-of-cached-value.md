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

PostgreSQL repeats no value across transactions if nobody calls `nextval` between the two statements. A client can
ensure that with a session-level advisory lock, so a query under one now skips an outdated range too
(`QueryUnderAnAdvisoryLockSkipsAnOutdatedRange`). Without the lock, the case stayed open, as did the needless `40001`
below. These designs were rejected then. [A later rule](../decisions/explicit-nextval.md) refines the last two, and replaces the lock's case:

| Design | Defect |
|---|---|
| Accept a `setval` beyond every reserved value | A client can compute that constant from its `nextval`. Its block then holds other sessions' values |
| Never move the counter back | The sequence repeats nothing, but the block still holds those values |
| Refuse a `setval` after an outdated `currval` | Every retry of `setval(s, greatest(currval(s), max(id)))` fails |
| Give every `SELECT nextval` the newest value | It is `CACHE 1` for each client that fetches its ids: one commit per value, and inserts that share a leaf |

## Cost

One round trip for such a `nextval`. A constant forward `setval` after `nextval` looks like a large block, so it
can get a needless `40001`: the tester saw 30 in 67 blocks beside three inserting clients.

## Test

`SequenceCacheTest.*BlockAllocation*`, `StaleSetvalTest` and `tests/regressions/setval_under_row_lock_repeats_values.py`.
