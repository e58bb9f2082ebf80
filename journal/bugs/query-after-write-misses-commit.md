# A query after a write misses an acknowledged commit, and the rollback reports nothing

## Found by

Independent model testers, scripts `rolled_back_query_misses_commit.py` and `rolled_back_transaction_keeps_stale_result.py`.

## Symptom

Under `READ COMMITTED`, also in strong mode, a query after a write returned an old value. Only `COMMIT` gave `40001`, so a client that
rolled back acted on that value.

## Cause

The query did not wait for a sync point, and ignored that its snapshot could not move. Only the commit compared its reads.

## Fix

Each query after the first write waits for a sync point, and moves to it. If it cannot, `confirm_result` compares its reads with that point
before the statement or fetch completes. See [the decision](../decisions/read-committed.md), which also has the cost.

One case remains: under replay, the positive row count of a write is not confirmed. Confirming it would fail the transactions that a replay commits.

## Test

Both scripts in `tests/regressions`, `StatementSnapshotTest.*AtAKeptSnapshot*`, `PlainReadTest` and `ReferenceModelTest`, whose model now checks each result.
