# A backup taken just after a salvage restores sequences that were never advanced

## Found by

An independent model tester, script `restore_after_salvage_repeats_sequence_value.py`.

## Symptom

In the restored cluster, `nextval` returns the id of a kept row, if no SQL connection came between the salvage and the backup.

## Cause

`advance_salvaged_sequences` runs at the first connection, and learns of the salvage from the storage nodes' list of forced restarts. A restored cluster lacks that list.

## Fix

If the cluster has had a forced restart, a backup first opens an SQL session, so it includes the advanced counters.

This is open if no writer has accepted a connection from the salvage to the backup. The backup then prints a warning.

| Option | Result |
|---|---|
| Refuse a backup without a writer | Rejected without code. Salvaged data can be the only copy |
| Writers advance the sequences when they start | Rejected without code. It also needs a writer, and races with the backup |
| The restore writes a marker page if the repository's `history_id` is not 0 | Not tried. It would close the gap, but needs a new reserved page, and each connection would read it |

## Cost

After any forced restart, a backup that reaches no writer starts at least 10 s later.

## Test

`tests/regressions/restore_after_salvage_repeats_sequence_value.py`. `tests/known_issues/salvage_backup_without_writer_repeats_sequence_value.py` is expected to fail.
