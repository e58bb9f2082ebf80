# HANG-17: A transaction conflicts with its own spilled pages

## Found by

An independent model tester, report `storage`.

## Symptom

A `READ COMMITTED` block that created and loaded a table got `40001` on every retry.

## Cause

The confirmation of a statement compared the new tree in two committed views, of which the later had the
spilled pages.

## Fix

Reads of a tree that the transaction created are not compared.

## Cost

None.

## Test

`PrivateStateTest.ReadCommittedDoesNotConflictWithItsSpilledPages`
