# `substring(x FOR $1)` is a syntax error

## Found by

An independent model tester, as a lead without a script. The name of the report was not recorded.

## Symptom

`42601` for a valid statement.

## Cause

The parser library accepts `date $1`, which PostgreSQL does not. The check for that also matched the
cast that the grammar adds to the length.

## Fix

The check applies only if the type has a position in the text.

## Cost

None.

## Test

`tests/sql/scripts/parameters.sql`.
