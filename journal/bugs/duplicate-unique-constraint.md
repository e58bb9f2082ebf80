# A dropped `UNIQUE` constraint stayed in force

## Found by

An independent model tester, report `application-sql`.

## Symptom

A column had `UNIQUE` and an equal named constraint. After the drop of the named one, `ON CONFLICT DO NOTHING`
skipped rows that PostgreSQL inserts.

## Cause

PostgreSQL merges the equal keys of one `CREATE TABLE` or `ADD COLUMN`. Only an unnamed copy of the primary key was
merged.

## Fix

All are merged by PostgreSQL's rule. Existing tables keep both constraints.

## Cost

None.

## Test

`tests/sql/scripts/ddl_constraint_names.sql`.
