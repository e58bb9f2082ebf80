# HANG-2: A slow writer keeps its epoch

## Found by

Independent model testers, with the scripts below.

## Symptom

Messages to one writer took 1.2 s. It served nothing, but kept the locks of closed sessions, prevented every repair, and
after a rolling restart stopped the waiting sessions of all writers.

## Cause

Heartbeats required only that replies arrive, whereas serving requires a round that started within 1 s.

## Fix

A writer whose rounds have been too late for 250 ticks sends no heartbeat and starts no election, until a round is in time.
The ticks of an outage do not count, so the election after one is not delayed.

At first, rounds that waited for an unchosen entry counted too. A stall of the fourth disk then ended every epoch, and no writer
returned while that disk was slow (an independent model tester, `disk_stall_leaves_slow_quorum_without_writers.py`). Only late
replies and unapplied chosen entries count now.

## Cost

A writer that is over 1 s behind for 5 s without a break loses its epoch, so its open transactions get `40001`. It has answered
`57P03` for 3 s by then. Its locks last about 7 s.

## Test

In `tests/regressions`: `slow_writer_keeps_lock_of_closed_session.py`, `slow_first_writer_blocks_repair.py` and
`slow_writer_blocks_all_waiting_sessions.py`. `WriterHealthTest`, which also shows that repeated lags of 4 s end no epoch.
