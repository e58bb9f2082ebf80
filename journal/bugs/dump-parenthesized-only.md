# `pg_dump` refused a view with `ONLY (t)` or `t *`

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

After a colliding `ADD COLUMN`, the dump failed with `0A000`. It was a regression of [a
fix](dump-natural-join-outside-public.md).

## Cause

A subquery replaced the name, and is not valid in those forms.

## Fix

The scanner's tokens are used to reduce each form to the bare name first.

## Cost

None.

## Test

`tests/regressions/dump_fails_on_parenthesized_only.py` and `test_dump_restores_definitions`.
