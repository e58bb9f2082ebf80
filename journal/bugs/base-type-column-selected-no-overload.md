# A column of a base type could not select between overloads

## Found by

Independent model testers, script `base_type_column_selects_no_overload.py`.

## Symptom

A call gave `42725` if the overloads were on `int` and on a domain over it.

## Cause

Some expressions drop a domain, so only a constant was trusted to have a base type.

## Fix

A column of a stored table is trusted too.

## Cost

None.

## Test

`tests/sql/scripts/domain_operands.sql`, and the script in `tests/regressions`.
