# A triggered `UPDATE` was repeated until it got `40001`

## Found by

An independent model tester, script `triggered_update_repeats_until_conflict.py`.

## Symptom

An `UPDATE` of 3,000 rows with an audit trigger never caught up with inserts of matching rows, and finally became large.

## Cause

A statement with a nested one compared all its reads whenever it needed a new turn.

## Fix

At a current snapshot, it compares only the reads of its nested statements. In PostgreSQL too, only those follow the
wait.

## Cost

None. A statement is still repeated while each execution needs a new key and its trigger reads a row that keeps
changing, and its undone writes still count towards the buffer.

## Test

The script is in `tests/regressions`.
