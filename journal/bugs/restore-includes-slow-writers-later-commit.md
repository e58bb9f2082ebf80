# A restore by time included a later commit of a writer whose clock went back

## Found by

An independent model tester, report `follow-up-fixes`.

## Symptom

The only writer restarted an hour behind and deleted rows. A restore to 13 s before that lacked them, with exit code 0.
After the correction of a clock that was ahead, a restore omitted earlier commits, and no option reached them.

## Cause

The replay compared only the commit time with the restore time, and times repeat after a step back.

## Fix

Rule B10. The restore counts the crossings of the time along the entries' dependencies, and each occurrence
gives a closed snapshot. With several, the command lists them and exits with 1, and `--occurrence` selects one.
Samples of the other log files find an occurrence that is far away, or before the backup.

| Option | Outcome |
|---|---|
| Let the archiver's clock choose | The operator may have read the time from the wrong clock. The clamping of commit times did this, and is removed |
| Take every commit that is archived 10 s late as a step | A commit that a recovery chooses after an outage looks the same |
| Let a writer's previous process confirm the storage nodes' clocks (B9) | Not built. It delays the step by an hour, and does nothing if all clocks step |
| Report a step whenever the last commit is over 8 s after the previous complete time | Built and discarded. It passes the known issue's test, but with correct clocks, a restore between two backups without an archiver was then ambiguous and exited with 1. In both cases the commit's time lies between the two backups, and the archive has no other clock reading from that interval |
| Let the archiver observe the steps | Not built. It misses steps while no archiver runs |
| Let the writers log their steps (B11) | Chosen. Commit times alone missed a step without a commit, and any of under 1 s. A writer already logged an empty entry at the start of an epoch |
| Log every step again that was lost with its epoch | Built and discarded. The outdated time of an epoch's start then followed later commits, and a restore reported a step back that had not happened (`lost_epoch_reports_false_clock_step.py`). Only steps back are logged again |
| Keep the time from going back by up to 10 s (B8) | Chosen, so that a small step needs no `--occurrence`. A single writer followed such a step at once, and a restore then omitted a commit |
| Let storage nodes write the time to a file every 100 ms | Chosen, for a step while every node restarts. The file is not synced, so a power loss of all can lose 30 s. A periodic log entry was rejected, because an idle cluster would sync and archive it |
| Publish each time to a quorum before a client reads it | Not built. It would cover a time that is read just before that power loss, but costs a durable round per statement |

A writer that was an hour behind for 2 s leaves the same log files as one that stayed behind and was idle for
an hour, so the first symptom is reported as ambiguous too.

The first version missed a step back between two commits that both precede the restore time (report
`restore-fixes`). That now counts as an occurrence too.

## Cost

A restore by time reads up to about 700 more log files in a repository of two weeks. Some restores near a
step now need `--occurrence`, and so can one near the last commit if the archiver's clock is over 8 s behind.

## Test

`tests/regressions/restore_includes_slow_writers_later_commit.py` and `restore_after_clock_step_omits_commits.py`,
`restore_misses_clock_step_without_commit.py`, `restore_across_small_clock_steps.py`, `ClockStepTest` and `HybridClockTest`.
