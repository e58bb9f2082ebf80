# A type change altered constraints that mix integer types

## Found by

A lead of an independent model tester. The wrong results were found by a comparison with PostgreSQL 15.

## Symptom

With `CHECK (x % big = 1)`, changing `x` to `float8` failed with `42883`. With `CHECK (coalesce(x, big) / 2 = 1)`,
changing it to `numeric` succeeded, and the constraint then rejected rows that PostgreSQL accepts.

## Cause

An implicit conversion between two integer, float or time types was never made explicit, because PostgreSQL has
operators between them. It has none for `%`, the bit operators, functions, `COALESCE`, `GREATEST`, `LEAST`, `CASE`
and `ARRAY`.

## Fix

The conversion of such an operand is made explicit if it reads the column.
The first version omitted shifts, subscripts and operators such as `date + integer` (report `migration-fixes`).

## Cost

None.

## Test

`tests/sql/scripts/ddl_type_changes.sql`.
