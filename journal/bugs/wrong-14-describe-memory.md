# WRONG-14: Describe messages exhaust a writer's memory

## Found by

An independent model tester, report `clients`.

## Symptom

96 kB of messages made the writer buffer over 1 GB.

## Cause

Only rows made the writer send its output and wait for the client.

## Fix

Each step of an extended or simple query first sends a full buffer. Output that waits for a commit
has its existing limit.

## Cost

None.

## Test

`ActivityTest.DescriptionsWaitForTheClient`.
