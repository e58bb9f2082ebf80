# `DISCARD ALL` and `statement_timestamp()` differed from PostgreSQL in batches

## Found by

An independent model tester, as a lead.

## Symptom

`DISCARD ALL` was accepted in a multi-statement query. `statement_timestamp()` did not advance within a
pipeline.

## Cause

Only an explicit block refused `DISCARD ALL`. The clock was read once per transaction of a batch.

## Fix

`DISCARD ALL` fails with `25001` in a multi-statement query, and after another statement of its transaction.
The clock is read after each Execute.

## Cost

A re-execution has new statement timestamps after its first statement.

## Test

`ExtendedQueryTest.DiscardAllMustBeAloneInItsTransaction`,
`ExtendedQueryTest.StatementTimestampAdvancesWithinAPipeline`
