# After a rollback past a writer's removal, commands refused the newest cluster file

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

`add-node` and `remove-node` reported an outdated file.

## Cause

A regression of the fix of [ADMIN-19](admin-19-outdated-cluster-file.md), in no release. A writer that the
file omitted was taken for a later addition.

## Fix

A cluster file may omit a writer.

## Cost

None.

## Test

`tests/regressions/rollback_past_writer_removal_blocks_commands.py`.
