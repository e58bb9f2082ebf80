# A role's deferred trigger changed the `search_path` of a `SECURITY DEFINER` routine

## Found by

An independent model tester, script `deferred_trigger_changes_definers_search_path.py`.

## Symptom

After `SET CONSTRAINTS ALL IMMEDIATE`, the routine read the caller's temporary table in place of its own.

## Cause

The trigger ran as its role, but its `set_config` stayed in force.

## Fix

Such a call fails with `42501` if it leaves any setting changed. Discarding the change would have lost it silently.

## Cost

A harmless change fails too, but only inside a `SECURITY DEFINER` routine.

## Test

The script is in `tests/regressions`.
