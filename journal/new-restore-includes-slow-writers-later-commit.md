# A restore by time includes a later commit of a writer whose clock went back (open)

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

The only writer restarted an hour behind and deleted rows. A restore to 13 s before that lacked them, with exit code 0.

## Cause

The replay compares only the commit time with the restore time, and times repeat after such a step.

## Fix

Not attempted. The log files show that the archive was already complete beyond the restore time, so a refusal is possible.

## Cost

None.

## Test

`tests/known_issues/restore_includes_slow_writers_later_commit.py`, an expected failure.
