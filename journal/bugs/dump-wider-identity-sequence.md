# A dump of an identity with a wider sequence did not load

## Found by

A lead of an independent model tester.

## Symptom

After `ALTER SEQUENCE ... AS bigint` on an `integer` identity, the output of `pg_dump` failed if a bound or the position
exceeded `integer`. A logical backup restored.

## Cause

`pg_dump` does not write the type of an identity sequence, also from PostgreSQL, nor a bound that is a limit of that
type.

## Fix

An identity with `SEQUENCE NAME`, which `pg_dump` always writes, gets a `bigint` sequence if a bound or the start needs
one. If only the position does, `pg_sequence` reports the column's type to a session with an empty `search_path`, so
that `pg_dump` writes the bounds. Reporting it at every position was rejected: PostgreSQL would refuse dumps that it
loads today.

## Cost

In that state and under that path, `seqtypid` is not the type of the sequence. PostgreSQL loads neither form of that
dump.

## Test

`RestoreScriptTest.AcceptsAWiderIdentitySequenceAsPgDumpWritesIt` and
`tests/regressions/identity_beyond_column_type_fails_dump.py`.
