# DATA-17: a one-shot transaction that timed out returned rows of an aborted transaction

## Found by

An independent model tester, report `histories`, and also `clients`.

## Symptom

The results before a `57014` held values that never committed, or missed acknowledged rows.

## Cause

The runner rejected the execution, and then returned the pending interrupt. The session compared
error codes, took it for the failure of the step, and sent the withheld output.

## Fix

The runner states whether it has confirmed the failed execution (`has_confirmed_failure`), and the
session sends output only then. The three lists of error codes are now one, `is_data_error`.

## Cost

A cancelled one-shot transaction sends no results of its earlier statements.

## Test

`SnapshotChoiceTest.CancelledOneShotSendsNoUnconfirmedRows` and
`tests/regressions/timed_out_batch_returns_aborted_write.py`
