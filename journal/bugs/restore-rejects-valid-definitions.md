# A logical restore rejected valid definitions

## Found by

An independent model tester, with `logical_restore_rejects_valid_definitions.py`.

## Symptom

The restore exited with 1, and lacked a constraint, view, function or partition.

## Cause

- A domain inside an array or record could not be validated.
- A partition bound was checked against later constraints of its domain.
- A stored call of a built-in function was ambiguous beside a later routine of that name.
- Every overload was a prerequisite of a view, which made a cycle.
- A `regprocedure` literal and `SET role` preceded their objects.
- `CREATE TABLE` omitted a partition key that follows a generated column with a `regclass` literal.

## Fix

`VALIDATE CONSTRAINT` visits nested values. A bound has the base type. Under `quorate.restore_mode` the built-in
function wins, as in stored SQL. Only overloads with a common argument count are prerequisites. `check_function_bodies
= off` accepts an unknown role, as in PostgreSQL. The partition key belongs to the first columns.

## Cost

Unlike in PostgreSQL, a new partition bound can violate its domain.

## Test

`tests/regressions/logical_restore_rejects_valid_definitions.py`,
`RestoreScriptTest.ValidatesADomainInsideArraysAndRecords` and `CreatesAPartitionKeyThatFollowsARelationName`.
