# Buffered cursor rows bypassed the writer's memory limit

## Found by

An independent model tester, report `connectors`.

## Symptom

Ten `WITH HOLD` cursors took 3.3 GB.

## Cause

Each `RowStream` counted only its own bytes.

## Fix

They count towards the writer's memory pool, and the statement gets `53200` beyond it.

Six of the ten cursors now fail, but the resident size right afterwards is still 3.1 GB higher. The
probable cause is that jemalloc keeps each thread's freed memory for two minutes.

## Cost

Cursors do not spill, so idle ones reduce the memory of other statements.

## Test

`LargeBatchTest.HeldCursorsShareTheMemoryLimitOfTheWriter`

`tests/known_issues/failed_cursors_keep_resident_memory.py` shows what remains.
