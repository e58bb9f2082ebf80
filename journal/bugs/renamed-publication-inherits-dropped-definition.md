# A publication that took a dropped one's name stopped its slot, or lost changes

## Found by

An independent model tester, script `renamed_publication_inherits_dropped_definition.py`.

## Symptom

A lagging consumer got `0A000` at each read if the dropped publication had another column list. With `publish_via_partition_root`, its row filter skipped changes.

## Cause

A stored version has an entry for each holder of a name, and `pgoutput` treated them as separate publications.

## Fix

The last entry of a name, which belongs to its newest holder, decides the target and the columns. The earlier ones only add their rows.

## Cost

A lagging consumer of the dropped publication gets its earlier changes with the columns and the target of the renamed one.

## Test

The script, in `tests/regressions`.
