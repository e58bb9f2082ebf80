# A failed replay rewound a temporary sequence

## Found by

An independent model tester, script `failed_replay_rewinds_temporary_sequence.py`.

## Symptom

After `40001`, `nextval` of a temporary sequence repeated values that the client had received.

## Cause

A replay resets the counters and `currval` to the start of the transaction, and can fail before it reaches their
statements.

## Fix

A failed replay restores the counters of temporary sequences, and `currval` of all.

## Cost

None.

## Test

`StatementStartTest.FailedReplayKeepsSequenceValues`. The script is in `tests/regressions`.
