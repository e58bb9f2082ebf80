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

`ADD COLUMN` on the detached table then broke its trigger (a second reader, `added_column_breaks_detached_row_conversion.py`). The
partitioned table's columns now only have to be the first ones, and the conversion omits the others. A routine for all columns wins over such a match.

## Cost

PostgreSQL 15 rejects that dump, as it does its own dump of such a view. Such a trigger fails once a common column is dropped, renamed or retyped, or the partitioned table gets another one.

## Test

Those scripts, in `tests/regressions`, and `tests/sql/scripts/detached_partition_rows.sql`.
