# DATA-20: `ADD COLUMN` crashes writers that replan a shared prepared statement

## Found by

An independent model tester, report `clients`.

## Symptom

Both writers died after the first schema change.

## Cause

`get_current_plan` kept a reference to the old plan while planning suspended its fiber. Another
session replaced and freed that plan.

## Fix

The function shares ownership of the old plan.

## Cost

None.

## Test

`tests/regressions/replanning_shared_prepared_statement_crashes_writer.py`.
