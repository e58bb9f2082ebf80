# A backup read pages from a disk of a discarded history

## Found by

An independent model tester, report `operator-faults`.

## Symptom

After a rollback of all disks, one isolated node ran with its disk from before that. The backup and the restore
exited with 0, and one `UPDATE` was partly visible. The archiver also took positions from that node.

## Cause

A node withholds entries and pages from its peers until it has compared histories (E4), but served them to the commands.

## Fix

The commands' requests have the same conditions. Before it records a gap, the archiver now also waits for a
replica that withholds its log, or that its cluster file lacks.

## Cost

A node that has just started is no source until it reaches a quorum.

## Test

`tests/regressions/backup_reads_node_of_discarded_history.py`.
