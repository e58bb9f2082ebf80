# WRONG-5: `setval`, and locks in subqueries or views, acted on stale data

## Found by

An independent model tester, report `transactions`, and also `histories` and `review`.

## Symptom

An autocommit `SELECT setval(sequence, max(id))`, a nested `FOR UPDATE`, or the `EXECUTE` of a
statement that the same message had redefined, missed an acknowledged row.

## Cause

The session decided from the syntax that the transaction could not write, and did not confirm its
snapshot.

## Fix

`begin_query` decides from the plan. A writing plan that is the first to use a table gets a strong
snapshot. A batch of several queries logs its reads like a block, so that a later write can confirm
them. An `EXECUTE` after a `PREPARE` of the same batch counts as a write.

## Cost

One round trip for these statements, and a read log for batches of several queries. Not measured.

## Test

`WritingPlanTest`
