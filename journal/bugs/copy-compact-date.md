# `COPY` guesses the order of a date of six digits

## Found by

An independent model tester, report `connectors`.

## Symptom

`020127` was stored as 2002-01-27, although `02/01/27` is refused.

## Cause

A date without separators skipped the test for ambiguity.

## Fix

`COPY` refuses it if another order gives another date, unless the session has chosen `YMD`. Choosing
`DMY` is not enough, because PostgreSQL would still read the year first.

## Cost

A file with `YYMMDD` dates needs `SET DateStyle = YMD`.

## Test

`tests/regressions/copy_guesses_order_of_compact_date.py`.
