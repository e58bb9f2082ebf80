# OTHER-3: after a failed commit, psycopg's `executemany` always got `26000`

## Found by

An independent model tester, report `clients`.

## Symptom

The statement that the failed batch had prepared did not exist, although psycopg had cached it.

## Cause

Discarding a one-shot execution undid its Parse messages.

## Fix

Its named statements are kept. Because the client has received no ParseComplete, it may also prepare
them again.

## Cost

None.

## Test

`ReexecutionTest.StatementThatAFailedCommitPreparedCanBeUsedOrPreparedAgain`
