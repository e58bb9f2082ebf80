# HANG-1: Without a quorum of disks or of a segment, writes hang or get `40001`

## Found by

Independent model testers, with the scripts below.

## Symptom

With three full or stalled disks, a write after an unknown outcome got no answer, a loser got `40001`, and writers
accepted connections. Without the quorum of one segment, contended writes took 10 s per writer, and waiting sessions got no answer.

## Cause

Tickets, row claims and the listener tested only `Writer::is_available`. That follows `sync_logs`, which needs neither a disk nor a segment.

## Fix

`WriterHealth` knows which logs and segments have lost their quorum. These waits follow it:

| Wait | Ends |
|---|---|
| Vote round, appended entry, predecessor, spill | By their own timeouts, as before |
| Ticket, and its upgrade | When one of its segments, its writer's log, or the log of the attempt that it waits for has no quorum |
| Retry after a loss | With `57P03`, under the same conditions |
| Row claim | With `57P03`, without the quorum of its segment or its writer's log, or after 10 s with neither a grant nor a refusal |

The listener closes when no commit can succeed.

At first a loser still got `40001` after 5 s: it speculated on the undecided winner, and each timeout of 100 ms cost two
of its 100 retries. A writer no longer speculates on an attempt on which a speculation has timed out.

Refusing every attempt at once was rejected. The reports lag by up to 200 ms, so the first commits after a recovery would fail.

## Cost

With three failed disks, new connections are refused, although reads would work. Open connections keep reading.
A waiting session gets `57P03` if its row's claim belongs to a segment without a quorum, even if the row's page does not.

## Test

In `tests/regressions`: `write_hangs_after_unknown_outcome_on_full_disks.py`, `writer_without_disk_quorum_accepts_clients.py`,
`contended_write_waits_without_segment_quorum.py` and `waiting_write_hangs_without_segment_quorum.py`. `WriterHealthTest`.
