# An assignment to a field of a composite column replaced the whole column

## Found by

An independent model tester, script `nested_field_assignment_replaces_column.py`.

## Symptom

`NEW.charge.approved_by := NULL` stored NULL in `charge`.

## Cause

The grammar resolves two names, and the converter skipped the rest of the target.

## Fix

A target keeps its third name, and `Variables::replace_field` assigns that field, with its conversion and the checks of domains. That also serves
a variable whose type is a domain over a composite type. A target of four or more names fails with `0A000`.

## Cost

None.

## Test

`tests/sql/scripts/routine_field_names.sql`, and the script in `tests/regressions`.
