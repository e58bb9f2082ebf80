# HANG-10: with replay, a loser never got a reservation

## Found by

An independent model tester, report `commit-path`.

## Symptom

A read-modify-write of a busy row failed in every retry.

## Cause

A replayed loser recorded no pages, and its replay consumed the retry state.

## Fix

It records them like any other loser. The replay takes only the priority, and discards the state
only if it commits.

## Cost

None.

## Test

`PromptRetryTest`
