# A backup taken just after a salvage restores sequences that were never advanced

## Found by

An independent model tester, script `restore_after_salvage_repeats_sequence_value.py`.

## Symptom

In the restored cluster, `nextval` returns the id of a kept row, if no SQL connection came between the salvage and the backup.

## Cause

`advance_salvaged_sequences` runs at the first connection, and learns of the salvage from the storage nodes' list of forced restarts. A restored cluster lacks that list.

## Fix

A storage node adds a marker page with the id of the last salvage to a full backup (B14). A volume without a salvage of its own reads that page, and
advances its sequences unless the id beside the counters is the same. The page is part of the verified page files, so the restore is unchanged.

| Option | Result |
|---|---|
| The backup first opens an SQL session | The first fix. It left the bug open while no writer ran, and is removed |
| Refuse a backup without a writer | Rejected without code. Salvaged data can be the only copy |
| Writers advance the sequences when they start | Rejected without code. It also needs a writer, and races with the backup |
| The restore writes the marker if the repository's `history_id` is not 0 | Rejected without code. That id does not tell a salvage from another forced restart |

## Cost

One reserved page, which each new connection reads from the cache.

## Test

`tests/regressions/restore_after_salvage_repeats_sequence_value.py` and `salvage_backup_without_writer_repeats_sequence_value.py`. Both also repair a
replica of the restored cluster, and restore its backup.
