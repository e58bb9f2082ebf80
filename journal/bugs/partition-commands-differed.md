# `ATTACH PARTITION` of an index and `DETACH CONCURRENTLY` differed from PostgreSQL

## Found by

Independent model testers, script `partition_commands_differ.py`.

## Symptom

An expression index could not be attached after its column was renamed. A partition that was detached concurrently accepted rows outside its former bounds.

## Cause

The comparison included the generated name of the expression. The `CHECK` that PostgreSQL 15 adds was missing.

## Fix

The name is ignored, and the constraint is added without a scan.

## Cost

The constraint is added even if another one implies it, unless it has the same text.

## Test

The script in `tests/regressions`.
