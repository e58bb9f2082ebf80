# ADMIN-14: An index on a cast of a call was lost

## Found by

An independent model tester, report `backup`.

## Symptom

Its definition failed with `42601`.

## Cause

Any key that started with a call and ended with `)` lost its parentheses.

## Fix

The last token must close the first parenthesis. An existing backup file still reports the failed
statement.

## Cost

None.

## Test

`RestoreScriptTest.RestoresIndexKeysThatStartWithACall`.
