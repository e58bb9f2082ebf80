# A `NOWAIT` of twelve busy rows starved

## Found by

An independent model tester, report `row-lock-fixes`.

## Symptom

All 8 attempts got `40001`.

## Cause

The statement failed at its first changed row, so the retry did not reserve the later rows.

## Fix

Before it fails, it takes plain locks on up to 1,024 of its remaining rows.

## Cost

Their writers wait for the retry. The test commits its fifth attempt.

## Test

`tests/known_issues/nowait_of_changed_rows_starves.py`

The fix is incomplete: on a busy machine, all 8 attempts failed in 2 of 7 runs. The script is an expected failure.
