# An unrelated transaction took the freeze of a lost migration

## Found by

An independent model tester, script `unrelated_transaction_takes_migration_freeze.py`.

## Symptom

After a migration had lost, the next transaction with the same `set_config` or advisory lock query froze its tables. Open writes got `40001`, and new ones waited.

## Cause

The key of `LostMigrations` was the text of the first statement alone. A first fix added the role, which does not help an application that migrates as its own role.

## Fix

The key also has the text of the first statement that reads a table or writes. The freeze has to precede the snapshot, so `prepare_late_retry` replaces
the snapshot before that statement, as after an advisory lock. If the catalog has changed in between, the statement gets `40001`.

Recording no migration that starts with such a query was rejected without code, because its retries on new connections would never commit.

## Cost

Under `REPEATABLE READ` and `SERIALIZABLE`, such a retry sees the commits between its first query and its first use of a table.
A transaction with the same role and both texts still takes the freeze.

## Test

`tests/regressions/unrelated_transaction_takes_migration_freeze.py`, now with one role, and `TableFreezerTest.CommonFirstQueryDelaysNoWriteAndLateRetryCommits`.
