# `CREATE TABLE AS` refuses parameters

## Found by

An independent model tester, as a lead without a script. The name of the report was not recorded.

## Symptom

A driver that sends values separately got `42P02`.

## Cause

No schema change had inferred parameter types, or received the values.

## Fix

Preparing the statement plans its query to infer the types, and its execution receives the values.

## Cost

The query is planned twice if its text has a dollar sign.

## Test

`tests/regressions/create_table_as_refuses_parameters.py`.
