# A slow writer's clock backdated a backup

## Found by

An independent model tester, report `disk-fixes`.

## Symptom

A restore to an earlier time chose that backup, and returned later data with exit code 0.

## Cause

A regression of the fix of [the archiver's clock](archiver-clock-moves-restore-point.md), in no release. The backup
took its time from the writers, although it held commits from before their clocks were set back.

## Fix

The complete time never falls below an earlier one or an archived commit's, unless the archiver's clock
and the storage nodes' do (report `follow-up-fixes`). A backup is dated no earlier than the complete time at its start. A first backup, or one after a gap, has no such
bound, so the command's own clock counts too, unless both the writers and the storage nodes contradict it.

## Cost

None.

## Test

`tests/regressions/backup_backdated_by_slow_writer.py`, `backup_backdated_on_slow_writer_machine.py`,
`first_backup_backdated_by_slow_writer.py` and `first_backup_backdated_by_slow_clocks.py`.
