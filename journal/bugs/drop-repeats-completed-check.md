# DROP TABLE and DROP COLUMN were refused for a check that had passed

## Found by

An independent model tester, report `session-schema-fixes`.

## Symptom

A transaction deleted a parent key, ran `SET CONSTRAINTS ALL IMMEDIATE`, deferred the constraint again, and inserted a
child with that key. Dropping the parent table or one of its columns then got `55006`. PostgreSQL 15 accepts both.

## Cause

Deferred checks are kept after `SET CONSTRAINTS` has run them, and nothing recorded that it had. `check_no_deferred_keys`
repeated the parent's check, and took the child's violation for the parent's. Commit `ec2ccf76` extended this from
`TRUNCATE` and `DROP CONSTRAINT` to the two statements.

## Fix

`SET CONSTRAINTS` appends a completion marker for each constraint whose checks it has run, and `check_no_deferred_keys`
repeats only the checks after the last marker. A rollback to a savepoint removes markers as it removes checks. The commit
still runs every check.

## Cost

One more pass over a transaction's deferred checks, which reads no table.

## Test

`tests/sql/scripts/deferred_constraints.sql`
