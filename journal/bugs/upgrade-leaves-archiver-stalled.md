# The documented upgrade left the old archiver running

## Found by

An independent model tester, report `disk-operations`.

## Symptom

The archive stalled, and backups failed after 60 s.

## Cause

The nodes refuse an archiver of an earlier protocol, and it retries without exiting. The steps of the upgrade omitted it.

## Fix

The steps include the archiver. The released archiver cannot be changed.

## Cost

None.

## Test

None, because only the manual has changed. The tester's control, which restarted the archiver, passed.
