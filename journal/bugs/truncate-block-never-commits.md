# `BEGIN; TRUNCATE; COMMIT` never committed on a busy table

## Found by

An independent model tester, report `transaction-fixes`.

## Symptom

With replay, or after an advisory lock, 50 of 50 attempts got `40001`.

## Cause

A regression of the fix of [DATA-5](data-05-migration-discards-writes.md), in no release. The block now needs
a reservation, which those retries did not get.

## Fix

The fixes of [HANG-10](hang-10-replay-loser-never-reserves.md) and
[HANG-13](hang-13-advisory-lock-discards-reservation.md).

## Cost

None.

## Test

`PromptRetryTest` covers both reservations, but not with `TRUNCATE`.
