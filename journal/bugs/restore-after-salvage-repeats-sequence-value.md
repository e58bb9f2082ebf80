# A backup taken just after a salvage restores sequences that were never advanced

## Found by

An independent model tester, script `restore_after_salvage_repeats_sequence_value.py`.

## Symptom

In the restored cluster, `nextval` returns the id of a kept row, if no SQL connection came between the salvage and the backup.

## Cause

`advance_salvaged_sequences` runs at the first connection, and learns of the salvage from the storage nodes' list of forced restarts. A restored cluster lacks that list.

## Fix

Open; no fix has been tried. The backup could carry the last salvage, or writers could advance the sequences when they start.

## Test

`tests/known_issues/restore_after_salvage_repeats_sequence_value.py` is expected to fail.
