# PostgreSQL refused a dumped `CHECK` on an array of a domain

## Found by

A run of each SQL test script, followed by a dump from and to PostgreSQL.
An independent model tester found it too, with `dump_casts_domain_array_literal_to_base_type.py`.

## Symptom

`CHECK (items <> '{}')` failed with `42883`, and its table was missing.

## Cause

The literal is stored as an array of the base type, and PostgreSQL has no operator for that pair.

## Fix

A dump casts such a column to the base type too. Storing the literal with the domain was rejected, because that cast is
not immutable.

At first, only a column of a table that was a direct operand got the cast (the tester's `dump_of_domain_array_trigger_is_rejected.py`).
`cast_domain_arrays` now binds each operand to find its type, also in a trigger's `WHEN` and in the `CHECK` of a domain.

## Cost

In PostgreSQL, `ON CONFLICT` needs the cast too to infer such an index.

## Test

`RestoreScriptTest.DumpsBothOperandsOfADomainArrayComparisonInOneType`, and `tests/regressions/dump_of_domain_array_trigger_is_rejected.py`.
