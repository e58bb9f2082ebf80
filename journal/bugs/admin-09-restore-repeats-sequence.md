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

With skewed writer clocks, a restore by time also separated the two commits. Following applied
entries (ADMIN-8) fixes the test, but entries can arrive late. Storage nodes also relay the fastest
writer's time, so clocks differ by about one round trip, less than two consecutive commits take.
B9 covers clocks that are further apart, and steps of one clock by over 8 s. A smaller step forward takes up to 200 ms
to reach the others, so a writer holds its entries for 300 ms after one (`ClockStepDelay`). Slewing was rejected: at
a safe rate, 5 s would take 17 minutes. Steps under 100 ms, a second one within 3 s, and a slower relay are not covered.
Statements [wait too](restore-after-forward-step.md).

## Cost

The archive lags by one more poll (100 ms). While it catches up by over 32 MiB, its complete time
does not advance. Commits pause for 300 ms at a forward step. Three more clock reads for each entry, unmeasured.

## Test

`tests/regressions/restore_with_clock_skew_repeats_sequence_value.py` and `restore_at_forward_step_repeats_sequence_value.py`,
`ArchiveCoverageTest.OmitsTheFilesOfAnUnfinishedCatchUp`, `ArchiveBufferTest`,
`tests/regressions/restores_match_client_record_under_faults.py`.
