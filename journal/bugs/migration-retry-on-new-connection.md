# A migration that was retried on another connection never committed

## Found by

The design of the [fix for discarded writes](data-05-migration-discards-writes.md).

## Symptom

Each attempt to swap a busy table got `40001`, unless it followed a loss on the same connection within 1 s.

## Cause

The freeze or reservation has to precede the snapshot. At that time, only the session's last loss said which tables
the transaction would need.

## Fix

The writer keeps the tables that a loser has locked or frozen for 5 minutes, by the text of its first statement (`LostMigrations`). The next
read-write transaction that starts with that text freezes them. A freeze at each scan of a large table was rejected, because writes would
wait for ordinary reads.

## Cost

An [unrelated transaction with the same key](unrelated-transaction-takes-migration-freeze.md) takes the entry. It then freezes the tables once, and the retry loses again. A retry on
another writer first has to lose there.

## Test

`tests/regressions/migration_retry_on_new_connection_starves.py`

`TableFreezerTest.LateRetryDelaysNoWrite` required the bug. `LateRetryCommitsAndOtherStatementsDelayNoWrite` and `RetryAfterFiveMinutesDelaysNoWrite` replace it.
