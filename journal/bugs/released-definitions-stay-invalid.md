# Definitions that an earlier release broke fail a verification, a dump or a restore

## Found by

Leads of an independent model tester, report `installed-operations`. Reproduced with commit `9e4685c`.

## Symptom

| The earlier release | After the upgrade |
|---|---|
| Renamed a type that a `regtype` literal names | `cluster verify --tables` and `pg_dump` fail with `42704`, and a logical restore rejects those definitions |
| Stored a `timestamp(0)` default that rounds to the year 294277 | A logical restore rejects the default with `22008` |

The restore loads every row, prints the rejected statements and exits with 1.

## Cause

The stored text is invalid, and failed each use in the earlier release too. This release
[follows a rename](renamed-type-breaks-regtype-literal.md) and [stores the value before rounding](default-stays-rounded.md).

## Fix

A logical restore now stores such a default unchecked, so it completes. Neither definition is repaired: the catalog has neither the type's old name nor the default's original value, so a repair would
have to guess. An operator can rename the type to its old name and back, and drop or replace the default. The verification,
the dump and the restore then passed.

## Cost

None.

## Test

`tests/regressions/released_backup_keeps_invalid_default.py`. The renamed type has no test.
