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

Open. No fix was attempted, for lack of time.

## Test

`tests/known_issues/archive_hold_not_shared_after_full_restart.py`, an expected failure.
