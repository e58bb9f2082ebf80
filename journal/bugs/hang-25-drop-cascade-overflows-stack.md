# HANG-25: `DROP ... CASCADE` over 20,000 views ends the writer

## Found by

An independent model tester, report `schema`.

## Symptom

The process exited without a log line.

## Cause

The drop recursed once for each view of a chain.

## Fix

Views are dropped from a work list. The remaining recursion, through indexes that name relations, fails
with `54001` at depth 200.

## Cost

None.

## Test

`tests/regressions/drop_cascade_overflows_stack.py`.
