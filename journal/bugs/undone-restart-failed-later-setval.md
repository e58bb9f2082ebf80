# An undone restart failed a later setval

## Found by

An independent model tester, script `undone_restart_fails_later_setval.py`.

## Symptom

The only session got `40001` for values of another session, after `ROLLBACK TO` had undone a restart of the sequence.

## Cause

The session compares the counter with the one that it last wrote, which was the discarded counter.

## Fix

After a value of another counter, the `setval` leaves the inserts of others to the commit's check, as a retry does.

## Cost

None.

## Test

That script, in `tests/regressions`.
