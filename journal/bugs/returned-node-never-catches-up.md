# A node that had missed one entry never caught up, and was shown as `up`

## Found by

Independent model testers.

## Symptom

Beside commits of 9 MB, or at 5 MB/s and a round trip of 100 ms, a writer answered `57P03` for as long as the load
lasted. Storage nodes fell behind but were `up`, so the loss of another zone stopped commits for 20 s.

## Cause

A reader of a log waited 0.5 s for the author's copy of each entry above 8 MiB, also of one that was sent long ago. It
read only 256 KiB per round trip. The status of a storage node ignored any lag after its restart.

## Fix

`TransferPacer` keeps the announced size while the source has further entries. It doubles the size of the replies, up to
4 MiB, while the log grows by more than half of what a reply brings. That covers writers, segment replicas and log
replicas. A storage node that lacks entries from over 5 s ago is `recovering`.

Buffering the streamed entries after a gap was rejected without code: it helps only a writer whose stream works.

## Cost

A reader that does not gain on a log can occupy a replica with replies of 4 MiB. It reads at most that much per round
trip.

## Test

`TransferPacerTest`, `CatchUpMonitorTest`, and in `tests/regressions`: `large_commits_keep_returned_nodes_behind.py` and
`writer_never_catches_up_after_stream_gap.py`.
