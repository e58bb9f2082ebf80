# Two sequence queries in one `READ COMMITTED` request crashed the writer

## Found by

An independent model tester, in a test of the fix of WRONG-5. No release has this bug.

## Symptom

`SELECT nextval(...); SELECT nextval(...) FROM parcels` during a schema change failed the assertion
of `prepare_commit`.

## Cause

The second query replaced the transaction, which then renewed its snapshot. The session still
counted the first as a write, and so did not reload the catalog.

## Fix

The replacement clears that flag, and the session compares the schema version at the start of every
statement.

## Cost

None.

## Test

`SnapshotChoiceTest.ReplacedReadCommittedSnapshotIsRenewedWithItsCatalog`
