# A parameter of a domain was truncated, and 90 days were stored as zero

## Found by

An independent model tester, scripts `domain_parameter_is_truncated.py`, `interval_fields_are_ignored_on_input.py`.

## Symptom

`$1::code` turned `BERN` into `BER`. `90` for a domain over `interval day`, or in a JSON field, became `00:00:00`.

## Cause

The text was parsed without the type modifier, and then cast explicitly. PostgreSQL calls an input function with the modifier.

## Fix

An untyped parameter of a domain is converted as in an assignment, and has the fields of an interval in its type. The text of an array of a domain, and a JSON
member, are parsed with the whole type.

## Cost

None.

## Test

`tests/sql/scripts/domain_inputs.sql`, and the scripts in `tests/regressions`.
