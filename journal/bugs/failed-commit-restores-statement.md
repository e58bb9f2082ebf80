# After a failed commit, Bind ran the previous statement

## Found by

An independent model tester, as a lead.

## Symptom

The unnamed statement, or a redefined named one, had its old text again. psycopg got `26000` after `57P03`.
30,000 pairs of `PREPARE` and `EXECUTE` took 144 s.

## Cause

Discarding a one-shot execution restored a copy of all statements. A refused transaction did not execute its
first Parse.

## Fix

An undo log replaces the copy. The client receives no response and can assume either text, so such a name is
removed. The first Parse of a refused transaction is executed with the last known catalog.

## Cost

None.

## Test

`ReexecutionTest.FailedCommitDoesNotRestoreAReplacedStatement`,
`ReexecutionTest.FirstStatementOfARefusedTransactionIsPrepared`
