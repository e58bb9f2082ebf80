# WRONG-8: `currval` in `VALUES` stores the previous row's id

## Found by

An independent model tester, report `queries`.

## Symptom

`INSERT ... VALUES (currval('t_id_seq'))` read the sequence before the default of the serial column
advanced it.

## Cause

Values ran in the order written, and before the defaults. PostgreSQL evaluates one row of `VALUES`,
and a `SET` clause, in the order of the table's columns.

## Fix

Those assignments are sorted by column. Several rows of `VALUES`, and a query, still precede the
defaults, as in PostgreSQL.

## Cost

None.

## Test

`tests/sql/scripts/column_evaluation_order.sql`, which is compared with PostgreSQL.
