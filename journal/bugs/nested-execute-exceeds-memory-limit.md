# Nested `EXECUTE` statements exhausted a writer's memory

## Found by

An independent model tester, script `nested_execute_exceeds_memory_limit.py`.

## Symptom

A recursion with a generated `VALUES` list of 4 MB at each level took several gigabytes.

## Cause

Only the first MiB of the text was charged, at too low a rate.

## Fix

Each token is charged 256 bytes, and a statement at most half of the limit. So one statement of any length runs, but not
two such statements inside each other.

## Cost

Each `EXECUTE` scans its text once more.

## Test

The script is in `tests/regressions`.
