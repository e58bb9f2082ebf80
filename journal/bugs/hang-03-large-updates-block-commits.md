# HANG-3: Concurrent large updates blocked every commit

## Found by

An independent model tester, report `large-transactions`.

## Symptom

No writer committed for 35 s.

## Cause

Above 256 MiB of undecided attempts, a replica dropped every vote request. Each held other attempts, so none
got four votes.

## Fix

Above that limit, it drops only the requests of a writer that has more than a sixteenth of it.

## Cost

With 16 writers that each commit 96 MiB at once, a storage node holds up to 2 GiB of attempts.

## Test

`StorageLimitTest.UndecidedAttemptsOfOneWriterDoNotBlockAnother`.
