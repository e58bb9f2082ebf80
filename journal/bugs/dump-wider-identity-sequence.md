# A dump of an identity with a wider sequence did not load (partly open)

## Found by

A lead of an independent model tester.

## Symptom

After `ALTER SEQUENCE ... AS bigint` on an `integer` identity, the output of `pg_dump` failed if a bound or the
position exceeded `integer`. A logical backup restores.

## Cause

`pg_dump` does not write the type of an identity sequence, also from PostgreSQL.

## Fix

An identity with `SEQUENCE NAME`, which `pg_dump` always writes, gets a `bigint` sequence if a bound or the start
needs one. If only the position does, the dump has no sign of it before the `setval`, which fails. Reporting the
column's type in `pg_sequence` would make `pg_dump` write the bounds, but then PostgreSQL would refuse dumps that
it loads today.

## Cost

None.

## Test

`RestoreScriptTest.AcceptsAWiderIdentitySequenceAsPgDumpWritesIt`.
`tests/known_issues/identity_beyond_column_type_fails_dump.py` is expected to fail.
