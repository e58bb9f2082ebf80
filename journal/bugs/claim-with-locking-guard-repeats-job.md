# A locking `EXISTS` made workers claim the same job

## Found by

An independent model tester, report `claim-fixes`.

## Symptom

One `UPDATE` started two jobs for six workers.

## Cause

The `EXISTS` counted as a [repeated claim](correlated-claim-exceeds-limit.md), so the actual claim saw no earlier change.

## Fix

An `EXISTS` returns no row, so it does not count.

With [single evaluation](../decisions/single-evaluation.md), the statement fails with `0A000` instead.

## Cost

None.

## Test

`tests/regressions/claim_with_locking_guard_repeats_job.py`
