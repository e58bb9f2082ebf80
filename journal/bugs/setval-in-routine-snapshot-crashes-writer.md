# A `setval` at a routine's own snapshot ended the writer

## Found by

An independent model tester, script `setval_in_routine_snapshot_crashes_writer.py`.

## Symptom

With a temporary table in the session, a `setval` below a `STABLE` function threw `std::bad_cast`. This was a regression of 349963d9.

## Cause

The routine's snapshot has its own wrapper for the temporary trees. `get_shared_transaction` removed only the session's wrapper.

## Fix

It removes any wrapper. A query that calls `setval` also confirms its caller's reads before it takes its own snapshot. That second part follows
from the code and has no test. It does not cover a `setval` in a further routine that shares that snapshot.

## Cost

None.

## Test

The script, in `tests/regressions`.
