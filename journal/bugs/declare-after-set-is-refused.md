# `SET ...; DECLARE ...` in one message got `25P01`

## Found by

An independent model tester, report `application-sql`.

## Symptom

PostgreSQL accepts the message, because its statements are an implicit block.

## Cause

The last statement counted as the whole transaction if no query preceded it.

## Fix

`DECLARE` also tests for other statements of its transaction.

## Cost

None.

## Test

`ExtendedQueryTest.SeveralStatementsOfAMessageAreABlockForACursor`
