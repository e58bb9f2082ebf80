# `pg_dump` disabled an inherited trigger before its creation

## Found by

An independent model tester, with `dump_enables_disabled_trigger_of_partition.py`.

## Symptom

The load reported an error, and the trigger fired in that partition.

## Cause

`pg_depend` had no row from an inherited trigger to its source.

## Fix

It has one for the source at each level, because `pg_dump` omits the intermediate triggers.

## Cost

None.

## Test

`tests/regressions/dump_enables_disabled_trigger_of_partition.py`
