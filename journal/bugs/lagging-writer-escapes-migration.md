# A write under the old schema entered a range that a migration had read

## Found by

An independent model tester, report `promise-record`.

## Symptom

After `SET DEFAULT` and an `UPDATE` of all old values, a lagging writer committed the old default. A `SERIALIZABLE`
transaction likewise committed with a view that had been replaced.

## Cause

Read votes end with their log entry, but C1 acts only once a writer has applied it. The change of a view marked no tree.

## Fix

A transaction that reads any table and alters one uses the guard of dropped trees. A view has a guard page, which
its change locks and a `SERIALIZABLE` use validates. Validating its catalog entry would fail on every schema change.

## Cost

Two more commits for such a migration. Views whose ids are equal modulo 256 share a guard.

## Test

`DroppedTreeTest.OldDefault*` and `DroppedTreeTest.*Serializable*`.
