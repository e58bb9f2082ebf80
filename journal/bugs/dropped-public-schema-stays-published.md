# The dropped schema `public` stayed in its publications

## Found by

An independent model tester, with `dropped_public_schema_loses_publication_at_restore.py`.

## Symptom

A restore lost the publication. A new schema `public` was published again.

## Cause

Members outlive their objects, and `public` is the only object whose id is reused.

## Fix

`DROP SCHEMA public` removes the member. The restore script omits one that an earlier release has left.

## Cost

None.

## Test

`tests/regressions/dropped_public_schema_loses_publication_at_restore.py`
