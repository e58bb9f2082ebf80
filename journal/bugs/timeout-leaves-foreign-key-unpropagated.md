# A timeout during `COMMIT` left inserts under one parent in conflict

## Found by

An independent model tester, report `promise-record`.

## Symptom

The migration committed, and concurrent child inserts then got `40001`.

## Cause

The step that marks the key as propagated ran on the session's interrupted runner.

## Fix

It has a runner of its own.

## Cost

That step cannot be cancelled.

## Test

`SchemaProposalTest.ForeignKeyIsPropagatedDespiteACancellationAfterTheCommit`.
