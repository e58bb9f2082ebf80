# The `SERIALIZABLE` transaction that loads the catalog loses to any DDL

## Found by

An independent model tester, report `retry-fixes`.

## Symptom

The first transaction on a writer after a schema change got `40001` if an unrelated table was created before
its commit.

## Cause

The catalog cache loads through the client's transaction, which validated those reads.

## Fix

They are untracked, like the read of the header. The transaction then has the same checks as one that finds
the catalog cached.

## Cost

None known.

## Test

`tests/regressions/serializable_loses_to_unrelated_ddl.py`.
