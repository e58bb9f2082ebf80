# A type change added `shard_by_writer` to a dump

## Found by

An independent model tester, with `type_change_adds_shard_option_to_dump.py`.

## Symptom

PostgreSQL rejected an index for which the user had never named the option.

## Cause

The index kept the default of its old type.

## Fix

The rewrite gives an index that had the old default the new one.

## Cost

An explicit option that equals the old default is not remembered.

## Test

`tests/regressions/type_change_adds_shard_option_to_dump.py`
