# The names of rolled-back settings exhaust a writer's memory

## Found by

An independent model tester, script `rolled_back_setting_names_exceed_memory_limit.py`.

## Symptom

One `DO` block of any role grew a writer by 2.5 GiB.

## Cause

A custom name stays defined after a rollback, as in PostgreSQL. The limit on settings counted only their values.

## Fix

A session can define 100,000 names of 1,024 bytes.

## Test

`tests/regressions/rolled_back_setting_names_exceed_memory_limit.py`
