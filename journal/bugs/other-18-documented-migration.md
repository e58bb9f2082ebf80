# OTHER-18: The documented migration stopped at its first table

## Found by

An independent model tester, report `applications`.

## Symptom

`OWNER TO postgres` failed with `0A000`.

## Cause

The command lacked `--no-owner`, which the other documented commands have.

## Fix

The document has the option.

## Cost

None.

## Test

`tests/regressions/documented_migration_fails_on_owner.py`.
