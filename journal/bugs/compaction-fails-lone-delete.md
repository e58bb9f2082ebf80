# Compaction of an index on time gives 40001 to a lone transaction

## Found by

An independent model tester, script `compaction_fails_lone_transaction.py`.

## Symptom

After an import had left over 1,024 markers, a transaction block that deleted 1,000 of those rows failed at its commit.

## Cause

From 512 writes on, and while markers are suspended, a delete erased the entry even if its key had a marker. The compactor
erased the same entry first.

## Fix

A transaction that buffers its writes adds a marker for such a key, as a smaller one does. One that has outgrown its buffer or changed the
schema writes private leaves, and still loses to a compaction of those leaves (`compaction_fails_schema_changing_delete.py`).

## Cost

One more search of the markers for each such delete.

## Test

`compaction_fails_lone_transaction.py`
