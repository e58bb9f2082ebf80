# A long insert leaves a committed row out of an index on time

## Found by

An independent model tester, script `bulk_insert_replaces_compacted_index_entry.py`.

## Symptom

The row was found by its primary key, but not by its time.

## Cause

The transaction deferred the index entry, because its snapshot had none. That read was not recorded. Compaction then turned
a marker into the entry, the view moved past that commit (W10), and the deferred write replaced the entry instead of adding one.

## Fix

`has_snapshot_entry` records its leaf in `FreshnessCheck`, so the view moves only if the leaf is unchanged. The other
deferred writes of a sharded index follow a recorded read, or add a marker, which needs none.

## Cost

A long one-shot insert can restart once more, if such a leaf changes before its reads are confirmed.

## Test

`bulk_insert_replaces_compacted_index_entry.py` and `ShardedTreeTest.ViewDoesNotMovePastAnEntryThatWasFoundAbsent`.
