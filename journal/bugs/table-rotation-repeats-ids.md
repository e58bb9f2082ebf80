# A table rotation repeated the ids of concurrent inserts

## Found by

An independent model tester, report `migration-fixes`.

## Symptom

A new table took the name of the old one, and started its sequence at `nextval` of the old one. Ten ids were then
in both.

## Cause

[The earlier fix](replaced-sequence-misses-insert.md) compared the counters of one table id.

## Fix

It also compares those of the table that now has the name.

## Cost

Such a rotation needs a retry on a busy table.

## Test

`tests/regressions/table_rotation_repeats_ids.py`.
