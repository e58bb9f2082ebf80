# A logical restore aborted on valid rows

## Found by

An independent model tester, with `logical_restore_aborts_on_valid_rows.py`.

## Symptom

A `regprocedure` value failed its `COPY` with `42883`. The partitions of a table whose primary key was not yet valid
got that key, and failed with `23505`.

## Cause

The rows precede the routines, and a stored name can outlive its routine. `ATTACH PARTITION` followed the key, so each
partition inherited it.

## Fix

The sessions of a restore set `quorate.restore_mode`, under which an unknown routine name is kept as text. A primary
key that is not valid is added with `ONLY`, after the partitions. `check_function_bodies = off` was rejected as the
switch: hand-written scripts set it too, and `to_regprocedure` would then find every name.

## Cost

One more setting. The output of `pg_dump` got [its own fix](dump-loses-rows-with-regprocedure.md).

## Test

`tests/regressions/logical_restore_aborts_on_valid_rows.py`
