# A dynamic `EXECUTE` of 1 MB counted as 66 MiB

## Found by

An independent model tester, script `dynamic_execute_reserves_64_mib.py`.

## Symptom

Of 30 concurrent routines with a literal of 1.1 MB, 7 failed with `53200`. No release had this bug.

## Cause

The estimate of the syntax tree took 64 bytes for each character, also within a literal.

## Fix

The estimate counts tokens.

## Cost

The text is scanned once more.

## Test

The script in `tests/regressions`.
