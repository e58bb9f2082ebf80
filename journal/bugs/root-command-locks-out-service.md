# A command that root runs locks the services out of their files

## Found by

An independent model tester, report `platform`.

## Symptom

After `sudo quorate backup`, the archiver could not read its state. After `sudo quorate cluster
add-node`, nodes could not read the cluster file.

## Cause

A replaced file belonged to the caller, with mode 600.

## Fix

An update of the cluster file keeps its owner, group, mode and symbolic link. Root is refused on a
repository of another user. Giving new files to the directory's owner was rejected, because that
would hand a backup to whoever created the directory.

## Cost

Root must run repository commands as the repository's owner.

## Test

`tests/regressions/root_command_locks_out_service.py`.
