# TypeORM could not read a table with an enum array

## Found by

An independent model tester, report `orm-clients`.

## Symptom

Its cast of `udt_name` to `regtype` failed with `42704`.

## Cause

`pg_type` names the array type `_name`, but `regtype` knew only `name[]`.

## Fix

`regtype` accepts that name, unless a type has it. A stored `'_m'::regtype` then changed its meaning when a type
`_m` was created, so that statement now first rewrites such literals as `'m[]'`. This also covers those of earlier releases,
which a canonical spelling at creation would not.

## Cost

None. A cast to `_name` still fails.

## Test

`tests/regressions/enum_array_name_is_no_regtype.py`
