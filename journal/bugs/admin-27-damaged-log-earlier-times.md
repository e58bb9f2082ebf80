# ADMIN-27: A damaged log file blocked much earlier times

## Found by

An independent model tester, report `backup`.

## Symptom

A time 20 s before the file could not be restored.

## Cause

Only the next log file proved that an idle period had no commits.

## Fix

The archiver ends an idle period with a log file without entries. Existing archives lack these
files.

## Cost

Up to twice as many files for a mostly idle cluster.

## Test

`tests/regressions/damaged_log_blocks_much_earlier_times.py`.
