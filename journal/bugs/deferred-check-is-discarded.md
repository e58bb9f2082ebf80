# `DROP CONSTRAINT` and `TRUNCATE` discarded a pending check

## Found by

A lead of an independent model tester.

## Symptom

Both were accepted where PostgreSQL 15 gives `55006`. In eleven compared cases, no row violated a validated
constraint. An orphan did commit if the constraint was dropped and added again as `NOT VALID`. A type change was
also refused for a table of the same name in another schema.

## Cause

Only a type change looked at the deferred checks, and it compared unqualified names.

## Fix

Both statements run the checks that they would discard, and fail with `55006` on a violation. Names are resolved.
Refusing every recorded check would break `SET CONSTRAINTS ... IMMEDIATE; ALTER TABLE ... DROP CONSTRAINT`, because
a check stays recorded after it has run. So a check that would pass still prevents nothing, unlike in PostgreSQL.

## Cost

Those checks run once more.

## Test

`tests/sql/scripts/deferred_constraints.sql`.
