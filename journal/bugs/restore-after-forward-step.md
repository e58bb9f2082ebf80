# A restore to a time just after a forward clock step included a later commit

## Found by

It was a known remainder of [ADMIN-9](admin-09-restore-repeats-sequence.md).

## Symptom

The clock of one writer stepped by 5 s, and a client read the time there. Another writer then deleted a row. A restore
to that time lacked the row, with exit code 0.

## Cause

The writer delayed its log entries until the step had been relayed (B8), but showed the new time to clients at once.

## Fix

The same delay applies to the statement timestamp, so no statement starts for 300 ms after a writer's thread
has noticed a step.

Not covered, besides the limits of B8: a statement or pipeline that is running at the step and then reads the clock.
`clock_timestamp()` would have to suspend its fiber inside the evaluator, which was not tried. A restore to such a time
is reported instead, from the steps that the writers log (B11).

## Cost

Reads also pause for 300 ms at a forward step. A thread that was idle notices the step, and pauses, at its next statement.
Three more clock reads for each statement, unmeasured.

## Test

`tests/regressions/restore_after_forward_step_includes_later_commit.py`.
