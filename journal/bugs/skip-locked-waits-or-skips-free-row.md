# With waiting, `SKIP LOCKED` and `NOWAIT` blocked, or skipped a free row

## Found by

Independent model testers, scripts `skip_locked_workers_both_skip_free_job.py`,
`skip_locked_and_nowait_wait_for_holder.py`.

## Symptom

Two workers both skipped the only job. A claim waited for its holder under `REPEATABLE READ`, after a foreign key check,
or for a secondary key.

## Cause

A row's turn was claimed after the execution, and its named lock during it, so two workers could get one each. A refusal
needed a repetition, and could not apply to a request that was merged with a waiting one.

## Fix

An interactive statement claims the turn at the row, before the named lock, and likewise the row's referenced keys. A
conditional request is never merged. A one-shot transaction still claims afterwards, until its first refusal, after
which it waits for nothing else.

## Cost

One more round trip for each row that a block locks. Twelve workers on an overloaded machine, in two alternating runs of
3 s: blocks took 1,213 and 1,352 single jobs instead of 1,587 and 1,617, and 2,310 and 2,370 in batches of ten instead
of 3,030 and 3,150. In autocommit mode, they took 1,177 and 1,319 instead of 1,137 and 1,264, and 2,820 and 2,910
instead of 1,970 and 2,110.

## Test

The scripts are in `tests/regressions`.
