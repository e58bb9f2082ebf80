# ADMIN-26: A damaged log file made every backup fail

## Found by

An independent model tester, report `backup`.

## Symptom

Each command resumed an interrupted backup and failed on the file.

## Cause

Only a gap prevented the resumption.

## Fix

A backup resumes only if the logs since its start replay.

## Cost

A resumed backup reads those logs twice.

## Test

`tests/regressions/resumed_backup_fails_forever_on_damaged_log.py`.
