# A simulated client reported a permitted deadlock as a failure

## Found by

Seed 510003059 of `--sql`, on release 0.4.0.

## Symptom

`transfer_in_do_block` failed with `P0004: deadlock detected`.

## Cause

An error of the test. The workload permits `40P01` for a waiting client. As in PostgreSQL, `WHEN OTHERS` catches it, and the program's handler asserted that it
had caught `23505`.

## Fix

The handler raises a deadlock again, so that the workload's own rule decides. Every other error still fails the assertion.

## Cost

None.

## Test

The seeds of `--sql`. That one shows the deadlock only on the release, because the schedule has changed since.
