# HANG-20: A connection whose client stopped reading cannot be terminated

## Found by

An independent model tester, report `clients`.

## Symptom

The session kept its locks after `pg_terminate_backend` and `DROP ROLE`.

## Cause

Termination closed only the input, and the write kept waiting.

## Fix

Every 2 s after a termination, the connection is closed if it is waiting for its client. Closing it
at once would lose the outcome of a running commit.

## Cost

A terminated client that reads a large result slowly gets a closed connection instead of `57P01`.

## Test

`ActivityTest.TerminationEndsASessionWhoseClientDoesNotRead`.
