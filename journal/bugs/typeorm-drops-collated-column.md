# TypeORM erased a `COLLATE "C"` column

## Found by

An independent model tester, report `orm-clients`.

## Symptom

With `synchronize: true`, the second start of an unchanged application removed the column's length. The third dropped the
column and added it again.

## Cause

`information_schema.columns.collation_name` was always null.

## Fix

It reports `C`.

## Cost

None.

## Test

`tests/sql/scripts/collations.sql`, which compares it with PostgreSQL 15
