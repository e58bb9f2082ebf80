# Latency after a failure

## A killed writer

At 40,000/s, p99 was 1,065 and 803 ms in the two seconds after a writer was killed, and took five
seconds to recover after a zone. The guesses were cold pages, the voting fence, and catch-up work.

Per-thread CPU time showed the load generator instead: in the second of the kill, one of its threads
went from 17% to 68% busy. libpq 15 derives the SCRAM key inside `PQconnectPoll`, and the 150 clients
of a region share a thread. `promise_check failover` uses the same generator, which explains why its
gap grew with the client count.

Moving the handshakes to other threads failed: OpenSSL 3.0 takes a global lock for each of the 4,096
iterations. Opening 150 connections, on a busy 32-core machine:

| Threads | 1 | 2 | 4 | 8 | 16 | 150 |
|---|--:|--:|--:|--:|--:|--:|
| Elapsed ms | 1,265 | 1,063 | 878 | 849 | 876 | 818 |
| CPU ms | 952 | 1,600 | 2,419 | 4,053 | 7,596 | 13,338 |

No server can make that process fail over in less than 0.8 s. Fewer SCRAM iterations would, but
weaken stored passwords. The generator now has `--standby-connections`, and the benchmark reports both
ways. At 20,000/s and a load average above 50, where p99 was 55 to 80 ms before any fault:

| p99 ms in the seconds from the kill | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Writer, reconnecting on threads | 725 | 1,204 | 1,171 | 1,081 |
| Writer, standby connections | 135 | 110 | 60 | 27 |
| Zone, reconnecting on threads | 139 | 125 | 2,507 | 2,376 |
| Zone, standby connections | 212 | 86 | 65 | 58 |

One run at 40,000/s with standby connections, at a load average of 38, had a p99 of 34 ms before the
writer was killed, then 214, 84 and 25 ms. The storage and zone runs beside it were too disturbed to
judge: p99 was 50 to 280 ms before their faults.

## Catch-up

A restarted node reads each log twice, for its log replica and for its pages, with one request open
per reader. That window is the throttle. A rate limit was not added: it must exceed the rate of the
logs, which has no useful bound. Two things undermined the window:

- The fetcher repeated its request every 10 ms while it was behind, even if replies were arriving.
- Twelve replies of 1 MiB can queue on one peer. With a zone down, every commit needs that peer.
  Replies are now 256 KiB.

The effect of these two changes on latency could not be separated from the machine's noise.

## Large entries

One `UPDATE` of 85 MB, on a busy machine, single runs:

| Version | Seconds | Epochs lost | MB received per other writer | Per storage node |
|---|--:|--:|--:|--:|
| Before | 8.6 | 2 | 940 (four of five) | 428 |
| Oversized replies are announced | 6.1 | 2 | 85 | 428 |
| Also one copy per loop iteration, and heartbeats by the clock | 2.9 | 0 | 171 | 171 |

The first guess for the lost epochs was heartbeats queued behind the large frame. That can happen on
a slow link, so a frame that is still arriving now renews the lease, but it changed nothing here. The
profile showed the writer copying the message into six queues of freshly faulted memory, for over a
second. Heartbeats also went by ticks, so five iterations of 250 ms would have ended any epoch.

In the last row the stream is late enough that writers also fetch the entry, once.

The [failover times in the manual](../../docs/guarantees.md#failover-time) were measured at 548e4fc.
