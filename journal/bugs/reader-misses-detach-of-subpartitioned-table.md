# A reader committed across the detachment of a subpartitioned table

## Found by

An independent model tester, script `reader_misses_detach_of_subpartitioned_table.py`.

## Symptom

A `READ COMMITTED` transaction stored the totals 100 and 0 of one table.

## Cause

Only the direct parent of each partition that it had read was compared.

## Fix

All ancestors are compared, by the function that a removal uses too.

## Cost

None.

## Test

The script, in `tests/regressions`.
