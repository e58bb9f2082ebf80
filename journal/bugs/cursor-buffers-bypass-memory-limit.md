# Buffered cursor rows bypassed the writer's memory limit

## Found by

An independent model tester, report `connectors`.

## Symptom

Ten `WITH HOLD` cursors took 3.3 GB.

## Cause

Each `RowStream` counted only its own bytes.

## Fix

The rows count towards the writer's memory pool, and spill to a temporary file.

The first fix only counted them. Six of the ten cursors then failed with `53200`, and the resident size
stayed 3.1 GB higher.

## Cost

A large cursor needs temporary disk space until it is closed.

## Test

`MemoryPoolTest.HeldCursorsSpill`, `LargeBatchTest.HeldCursorsShareTheMemoryLimitOfTheWriter`,
`tests/regressions/failed_cursors_keep_resident_memory.py`
