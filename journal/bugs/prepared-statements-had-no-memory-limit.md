# One session's prepared statements could exhaust a writer's memory

## Found by

Independent model testers, script `prepared_statements_exceed_memory_limit.py`.

## Symptom

The writer grew by more than 2.5 GB.

## Cause

Nothing counted them.

## Fix

A session's named statements may take 1 GiB, estimated from their text and tokens. A further one gives `53200`. They are not charged to `writer_work_mem_mb`, because the sessions of a pool
share their statements, and one role could then make the others' statements fail.

## Cost

The first naming of a statement scans its text once more. The limit is for each session, and does not cover temporary functions or the expansion of views.

## Test

The script in `tests/regressions`.
