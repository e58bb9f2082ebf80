# `record.field` read or assigned another variable

## Found by

An independent model tester, script `record_field_resolves_to_other_variable.py`.

## Symptom

A record with the name of its function lost to `function.parameter`. A target also skipped an alias, and a row variable that hid the record of a loop.

## Cause

The binder tried labels in all scopes before records. The parser declared placeholder records outside all scopes, so the grammar preferred any label
or real record, and the converter then matched by declared name.

## Fix

The binder takes the innermost entry that fits. The placeholders are gone: `plpgsql_names.cc` replaces the two functions of the library that resolve
a name with dots. Only a run knows whether a variable has fields, so a target lists its meanings from the innermost outward. The grammar now also
refuses an assignment to a field of a `CONSTANT`.

## Cost

Two more functions of the library are replaced through the dynamic linker.

## Test

`tests/sql/scripts/routine_field_names.sql`, and the script in `tests/regressions`.
