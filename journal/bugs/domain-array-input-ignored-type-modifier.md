# Input to an array of a domain was truncated, or stored as zero days

## Found by

An independent model tester, script `domain_array_input_is_truncated.py`.

## Symptom

`ARRAY[$1]::code[]` turned `BERN` into `BER`. A domain over such an array, `coalesce` and `EXECUTE` also ignored the type modifier.

## Cause

These paths read the untyped value as the base type.

## Fix

`find_element_domain` finds the domain of the elements, also below other domains, and reads a parameter in `ARRAY[...]`. An untyped parameter of `coalesce` or `CASE` is read as the array of the others. `EXECUTE` parses a string with the fields of its interval array.

## Cost

Reading literals in that way too was undone. An independent model tester showed that it changed the views of release 0.4.0, and broke generated
columns, their backups and expression indexes (`generated_column_rejects_domain_array_coalesce.py`, `domain_array_coalesce_misses_its_index.py`).
[A later fix](domain-array-operand-ignored-type-modifier.md) covers such literals and the operands of operators.

## Test

`tests/sql/scripts/domain_inputs.sql`, and the script in `tests/regressions`.
