# A read before the first write passes a table lock or a schema change

## Found by

An independent model tester, script `read_before_first_write_passes_table_lock.py`.

## Symptom

A `READ COMMITTED` transaction counted a table. Another locked or altered it, wrote it and committed. The first then committed a write skew, or counted again with another result.

## Cause

Each new snapshot started after the holder's mark. The move compared only some properties of the definition, and only a writing commit looked at the result.

## Fix

The end of an `ACCESS EXCLUSIVE` lock marks an id of its own (`get_exclusive_lock_id`). Each move of the snapshot checks that id for every relation that was read,
and its columns and checks. The next statement then fails, also in a read-only transaction. Weaker locks and `CREATE INDEX` do not wait
for a reader in PostgreSQL, and fail none here.

The review proposed a counter that each request increments. The mark needs no further commit or lookup, but is set only when the holder ends. A holder that
rolls back after the reader has committed, or whose writer is lost, therefore fails no reader. That is an [open lead](../open-leads.md).

## Cost

A read-only `READ COMMITTED` transaction can get `40001`.

## Test

`tests/regressions/read_before_first_write_passes_table_lock.py` and `StatementSnapshotTest.ReaderFailsOnlyAfterWhatPostgresWouldHaveDelayed`
