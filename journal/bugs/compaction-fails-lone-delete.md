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

## What the fix costs

An independent model tester found that a large `DELETE` now adds a marker for a key that has one, and can lose on that leaf to short updates
(`tests/regressions/large_delete_loses_on_marker_leaf.py`). Now `MarkerReplacer` erases the entry instead when the transaction outgrows its buffer,
at up to 16 searches for each such marker. It keeps a marker that a cursor may show, or whose entry the transaction also writes.
`replaced_markers_keep_index.py` checks the index afterwards.

## Failed attempt for schema-changing transactions

The compactor was made to wait for open transactions up to 16,384 markers, and each transaction that stopped buffering postponed it.
`compaction_fails_schema_changing_delete.py` still failed, probably because the postponed markers reach that limit in its later rounds. A long transaction would
also have suspended markers for all other clients, so the change was dropped.
