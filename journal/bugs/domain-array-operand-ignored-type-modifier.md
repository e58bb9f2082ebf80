# An untyped operand beside an array of a domain ignored its type modifier

## Found by

Independent model testers, script `domain_array_operand_ignores_type_modifier.py`.

## Symptom

For a domain over `interval day`, `delays || '{90}'` appended 90 seconds.

## Cause

The operand was read as an array of the base type. [An earlier attempt](domain-array-input-ignored-type-modifier.md) cast it to the domain, which is not immutable and changed old views.

## Fix

`read_domain_operands` and `coerce_to_common_type` read it with the modifier, but leave a constant of the base type, which indexes and generated columns accept.
Stored expressions have a cast on each literal, so they keep their values. An old view keeps its [syntax version](new-view-had-old-meaning.md).

## Cost

An element that is too long gives `22001`, as in PostgreSQL. The domain's constraints are not checked for such a literal.

## Test

`tests/sql/scripts/domain_operands.sql`, and the script in `tests/regressions`.
