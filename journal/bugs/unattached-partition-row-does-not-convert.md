# A definition could not convert the row of an unattached partition

## Found by

An independent model tester, with `dump_of_view_with_partition_row_does_not_load.py` and
`detach_breaks_partition_row_conversion.py`.

## Symptom

A view or trigger that passes a partition's row as its parent's type failed with `42883` after `DETACH PARTITION`, and
in a dump, which attaches partitions after the views.

## Cause

Stored SQL is bound again at each use, and the conversion existed only for an attached partition.

## Fix

In stored SQL, a restore and a dump, the row of a table also converts to that of a partitioned table with the same
columns, if only one routine then matches.

## Cost

PostgreSQL still rejects that dump. Such a trigger fails once the detached table has other columns.

## Test

Those scripts, in `tests/regressions`.
