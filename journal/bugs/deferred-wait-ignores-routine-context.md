# A routine's timeout, handler and rollback did not apply to its wait

## Found by

Independent model testers, scripts `deferred_wait_ignores_routine_context.py`, `ordered_locks_deadlock.py`.

## Symptom

A `SET lock_timeout` clause was ignored, a handler missed `55P03`, a loop over `NOWAIT` never ended, and an exception
block kept its rows. An advisory lock after a blocked update was taken before the wait, which leaked it or caused
`40P01`. So did an update of a row whose key had been checked earlier.

## Cause

Every row was claimed after the whole execution, in its strongest mode, at the position of its first use.

## Fix

An execution now claims its rows so far wherever its next step depends on the wait: before an advisory lock, and around
each statement of a block that handles `55P03` or `40P01`. The comparison and the repetition stay at the end. Each
request has its own `lock_timeout`. A stronger mode moves to the earlier position only if the two modes conflict,
because two upgrades would then deadlock. The rows of an undone block are held until the end of the statement, whose
result depends on them, unless a wait has failed in it. Recording a timeout and raising it in the next execution was
rejected: a retry loop would need one execution for each attempt.

## Cost

A round trip for each statement that uses a new row inside such a block, which includes `WHEN OTHERS`, and one before an
advisory lock that follows a new row. A one-shot transaction whose handler catches a timeout can wait again in each
execution.

## Test

The scripts are in `tests/regressions`, with `waits_inside_statement.py`.
