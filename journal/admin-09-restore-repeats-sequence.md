# ADMIN-9: A restored cluster repeated a sequence value

## Found by

An independent model tester, report `backup`.

## Symptom

After the archiver was killed while catching up, `nextval` returned the id of a restored row.

## Cause

The end of the archive could hold a commit of one log without an earlier commit of another, here the
sequence's reservation, which is no recorded dependency.

## Fix

The archiver releases entries only up to a commit time through which it has all logs (B7). A restore
to the end omits the files of an unfinished catch-up. Cutting at the archiver's own time was
rejected, because writers' clocks that are ahead would then lose commits.

What remains: if the inserting writer's clock is behind by more than the time between the two
commits, and it has not applied the reservation, a restore that ends between their times still
separates them.

## Cost

The archive lags by one more poll (100 ms). While it catches up by over 32 MiB, its complete time
does not advance.

## Test

`ArchiveCoverageTest.OmitsTheFilesOfAnUnfinishedCatchUp`, `ArchiveBufferTest`,
`tests/regressions/restores_match_client_record_under_faults.py`.
