# The search keys of `IN (SELECT ...)` got `53200` earlier

## Found by

An independent model tester, report `query-fixes`.

## Symptom

Five million keys failed with `writer_work_mem_mb = 256`.

## Cause

A regression of the fix of [WRONG-11](wrong-11-uncorrelated-subquery-runs-twice.md), in no release. The keys
were always copied from a hash table.

## Fix

Only a subquery that several branches share builds that table.

## Cost

None.

## Test

`tests/regressions/in_subquery_keys_exceed_memory.py`.
