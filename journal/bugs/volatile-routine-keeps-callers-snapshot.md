# A volatile routine kept the snapshot of its caller

## Found by

Independent model testers: scripts `polling_loop_never_sees_commit.py` and `scan_fails_after_advisory_lock.py`, and a lead that became `indirect_volatile_call_misses_commit.py`.

## Symptom

Under `READ COMMITTED`, a `VOLATILE` function missed the commits before a `FETCH` if the cursor called it through a `STABLE` one.
A polling loop never ended under a scan, an `INSERT` or a `STABLE` function. A scan whose function waited for an advisory lock got `40001`.

## Cause

A nested query had a separate snapshot only in a deferred cursor, or under a lock if it could not write. A one-shot transaction never started over under an open scan.

## Fix

Until the transaction has written or locked a row, each plain query of such a routine opens a current snapshot. In a caller that cannot write, it does so
after a lock, in a later message, or once one call has read for 0.5 s. That time also makes a one-shot transaction start over.
The separate snapshot now fails after an `ACCESS EXCLUSIVE` lock of a relation that the transaction has read, as a renewed one does.

With waiting, a later read at the older snapshot could miss a commit that the separate one has shown. So only a call that has slept and read for 0.5 s gets one, and its
statement becomes unrepeatable, which confirms the later reads. Repeating the statement instead was rejected: a slow routine that reads a busy table would never end.

## Cost

A snapshot for each such query. On a busy machine, 50,000 took 0.10 to 0.14 s, against 0.11 to 0.16 s before. A polling loop under a writing statement ends with `40001`, and succeeds in its retry.
A loop without `pg_sleep` needed [a later fix](polling-routine-fails-or-never-ends.md).

## Test

The three scripts, in `tests/regressions`.
