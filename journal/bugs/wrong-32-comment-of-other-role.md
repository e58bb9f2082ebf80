# WRONG-32: `pg_stat_statements` shows another role's comment

## Found by

An independent model tester, report `clients`.

## Symptom

A role saw a comment of another role's query as its own text.

## Cause

Queries that differ in comments share a template, and its source was recorded.

## Fix

The session records the text that it received.

## Cost

None.

## Test

`ActivityTest.StatementStatisticsHaveTheTextOfTheirOwnRole`.
