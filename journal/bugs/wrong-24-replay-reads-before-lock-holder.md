# WRONG-24: an advisory lock that a replay acquired gave no new snapshot

## Found by

An independent model tester, report `histories`.

## Symptom

Two holders of one lock both booked the only dock.

## Cause

Only the loop of a batch called `handle_new_lock`.

## Fix

A replay calls it after each query, and starts over like a one-shot transaction.

## Cost

Up to four more executions of such a replay.

## Test

`ReexecutionTest.ReplayThatAcquiresALockSeesTheCommitsOfItsPreviousHolder`
