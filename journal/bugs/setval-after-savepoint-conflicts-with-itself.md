# A `setval` after `ROLLBACK TO` conflicted with its own transaction

## Found by

An independent model tester, script `setval_after_savepoint_conflicts_with_itself.py`.

## Symptom

A migration that repeated a deferred `setval` after `ROLLBACK TO` got `40001` on each new connection, without any other session.

## Cause

The first `setval` had given the shared counter a new generation, which the second took for a rival's change.

## Fix

Once a transaction has deferred a `setval` of a sequence, it leaves the inserts to its commit, as a retry does.

## Cost

A real conflict shows at the commit instead of the second `setval`.

## Test

The script, in `tests/regressions`.
