# A slow commit passed for clock skew

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

After one commit during a 3 s disk stall, a restore refused the last seconds of the archive.

## Cause

The check of the archiver's clock took one late commit for a lead.

## Fix

A lead of up to 10 s needs four log files that all show it. The log files cannot tell a longer stall
of the only commit from a wrong clock, so that case is still refused, with an earlier time that
restores.

## Cost

With fewer files, such a lead goes unnoticed, as in earlier releases.

## Test

`ArchiverClockTest.SlowCommitIsNoClockLead`.
