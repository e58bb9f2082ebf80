# A migration that is retried on another connection never commits (open)

## Found by

The design of the [fix for discarded writes](data-05-migration-discards-writes.md).

## Symptom

Each attempt to swap a busy table gets `40001`, unless it follows a loss on the same connection within 1 s.

## Cause

The freeze or reservation has to precede the snapshot. At that time, only the session's last loss says which tables
the transaction will need.

## Fix

None. Two designs were considered, and not built. A writer-wide record of the loss would freeze the table for
unrelated transactions, and miss a retry on another writer. A freeze at each scan of a large table would make
writes wait for ordinary reads.

## Cost

None.

## Test

`tests/known_issues/migration_retry_on_new_connection_starves.py` is expected to fail.
