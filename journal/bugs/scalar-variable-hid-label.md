# A scalar variable with the name of a label decided whether a target was constant

## Found by

An independent model tester, script `scalar_variable_hides_label.py`.

## Symptom

`label.name := value` overwrote a `CONSTANT` or failed needlessly, and `OPEN label.name` failed. No release had this bug.

## Cause

The grammar checked the first meaning of the name, but the interpreter can select another.

## Fix

The grammar rejects a name only if all its meanings are constant, and the interpreter checks the selected one. A labeled cursor goes to the grammar as itself. An element assignment refuses a field of an array.

## Cost

For such an ambiguous name, `22005` comes at the assignment instead of at the definition.

## Test

`tests/sql/scripts/routine_field_names.sql`, and the script in `tests/regressions`.
