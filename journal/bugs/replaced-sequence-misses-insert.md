# The conversion of a serial to an identity repeated ids

## Found by

An independent model tester, report `snapshot-fixes`.

## Symptom

A migration started the new sequence at `nextval` of the old one. Ten ids of a concurrent insert were generated
again.

## Cause

A migration that replaces a sequence locked the table only if it had read the table. A read of the old sequence did
not count. In a statement of its own, that `nextval` could also answer from an outdated range.

## Fix

`UsedTrees` records each counter that `nextval` or `last_value` has read. Reading the old counter of a default
excludes concurrent writes as [a read of the table](restart-misses-concurrent-inserts.md) does. After a schema
change in its transaction, a query takes only the newest value.

The lock covers the table, not the sequence. A client that takes a value from the old sequence during the
migration, and inserts it in a later transaction, is not detected. Nor is an outdated range that is used before the
first schema change.

## Cost

Such a migration reads the table at its commit, and needs a retry on a busy one. Each `nextval` compares one more
key. Unmeasured.

## Test

`TableExclusionTest.NewCounterThatContinuesTheOldOneLosesToAnInsert`,
`SequenceCacheTest.QueryAfterASchemaChangeSkipsAnOutdatedRange` and
`tests/regressions/replaced_sequence_misses_insert.py`.
