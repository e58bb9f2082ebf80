# OTHER-20: SIGTERM closed an undecided large commit without `08007`

## Found by

An independent model tester, report `large-transactions`.

## Symptom

The connection closed without a message.

## Cause

The commit's timeout was longer than the 5 s after which the process exits.

## Fix

A terminated connection waits 4 s for the outcome, and then reports it as unknown.

## Cost

None.

## Test

`tests/regressions/sigterm_omits_08007_for_large_commit.py`.
