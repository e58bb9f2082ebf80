# A reader committed across a detachment from a table that was then dropped

## Found by

An independent model tester, script `reader_misses_detach_from_dropped_table.py`.

## Symptom

A `READ COMMITTED` transaction stored the totals 100 and 0 of one partition.

## Cause

The comparison of ancestors was that for removals, which ignores a dropped ancestor.

## Fix

The old ancestors of a table that was read must be a prefix of its new ones.

## Cost

None.

## Test

The script, in `tests/regressions`.
