# After a full restart, replaced replicas do not learn a stopped archiver's hold

## Found by

An independent model tester, report `upgrade-operations`.

## Symptom

With the archiver stopped, every storage node restarted, and then all six disks were replaced one at a time. The archive
reported a gap about 13 s after the archiver's last contact, although the hold lasts 30 minutes.

## Cause

From the tester's reading: `ArchiveHolds::restore_hold` fills only `restored_holds_`, and `create_reports` reports only
`holds_`. An empty node learns no hold, and truncates the entries that it has copied.

## Fix

A restored hold is reported without entries, and only a node without any hold of that archive adopts it. Reporting it as an
ordinary hold was rejected: each restart of one node would renew the hold of an archiver that is long gone.

## Test

`tests/regressions/archive_hold_not_shared_after_full_restart.py` and `ArchiveHoldsTest`.
