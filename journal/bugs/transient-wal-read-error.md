# A transient read error discarded intact logs

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

After one failed read on each of six nodes, every start reported lost commits.

## Cause

A regression of the fix of [ADMIN-23](admin-23-unreadable-wal-block.md), in no release. The node logged a
state record that superseded the file before any peer had supplied its entries.

## Fix

The WAL is not written until three peers of every log have reported intact disks. Without them, the process
restarts after 10 s and reads the file again.

## Cost

That wait.

## Test

None in the repository for the wait. The tester's script, which injects the errors with `strace`, passes.
