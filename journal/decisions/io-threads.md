# Socket I/O and TLS off the event loop

## Problem

A writer's one thread limits its throughput. With TLS, OpenSSL and the kernel took 47% of that thread
(one writer, freight, 300 clients, loopback). Two send threads existed, but only without TLS, and the
loop still made every `recv` call. The design has to serve three cases: a writer with cores of its
own, where only the loop's time counts; a whole cluster on one machine, where total CPU time counts;
and one client, where every thread wake-up adds latency.

## Design

A socket has a plaintext buffer for each direction, and any thread can move bytes between those and
the kernel. Moving a socket to another thread is then two `epoll_ctl` calls. Every 20 ms the loop
chooses how many threads serve its sockets (`io_policy.cc`). Asio binds a socket and its TLS state to
one `io_context`, so it was replaced with epoll and OpenSSL.

Afterwards the kernel had 2% of the loop and OpenSSL none. On separate machines (8-core writers, TLS,
3,600 clients) the cluster went from 53,000–60,000 to 90,000 commits/s.

## Method

Other jobs kept the 32 cores at a load average of 30 to 60, and equal runs differed by up to a factor
of two. Runs marked RT used `chrt -r 1`, which gives the threads a core at once but not its caches.
Commit `36c0276` has a switch for each variant. CPU times are microseconds per operation.

## Thread count, with TLS

One writer, freight, 400 clients, single runs of 3 s:

| I/O threads | Commits/s | Loop | I/O threads |
|---|---|---|---|
| Before | 9,372 | 107 | |
| 0 | 8,639 | 100 | |
| 1 | 22,855 | 42 | 35 |
| 2 | 25,901 | 38 | 42 |
| 3 | 26,976 | 37 | 45 |

The loop's time fell by more than the profile's 47%. The first two runs had the higher background
load, so part of the difference is noise.

## Layout, without TLS

Three writers, freight, 450 clients, RT, two rounds. "All nodes" includes the storage nodes.

| Variant | Commits/s | Loop | I/O threads | All nodes |
|---|---|---|---|---|
| Before: two send threads | 50,270; 54,588 | 53; 46 | 33; 28 | 180; 156 |
| One thread for clients, node links on the loop | 47,427; 55,998 | 60; 53 | 29; 25 | 199; 176 |
| One thread for everything | 58,574; 67,029 | 45; 42 | 36; 34 | 172; 157 |
| One for clients and one for node links | 60,729; 63,662 | 44; 41 | 54; 50 | 186; 185 |
| The same, and the client thread polls periodically | 66,453; 65,370 | 39; 32 | 46; 36 | 167; 142 |

One shared thread is as fast as two and uses less CPU, so a busy machine gets one. Three more rounds
gave 68,151, 80,392 and 54,802 commits/s for it against 56,254, 59,305 and 48,477 before. Periodic
polling on that one thread made no measurable difference (loop: 36, 34, 35 against 36, 32, 37).
Storage loops rarely reached the threshold, so offloading them showed nothing either way.

Six writers on 28 quiet cores, driven by pgbench. Each step includes other commits:

| Build | Commits/s | p99, ms | Loop | I/O threads |
|---|---|---|---|---|
| `c63bd85`, send threads | 104,000 | 24 | 56 | 23 |
| `69e27f0`, one thread for clients | 112,000 | 16.5 | 52 | 17 |
| `faba8e4`, node links offloaded too | 123,000 to 134,000 | 19 to 22 | 40 | 28 to 31 |

## Few clients

With eight clients in a closed loop nothing is queued, and the four wake-ups of a round trip set the
rate. `pgbench -S` on one writer, queries per second, RT, single runs:

| Variant | Simple protocol, one client thread | Prepared, eight client threads |
|---|---|---|
| PostgreSQL | 36,643 | 77,756 |
| Before | 37,771 | 36,145 |
| No I/O thread | 38,273 | 31,653 |
| 1 thread for clients | 58,719 | 33,238 |
| 2 threads | 57,004 | 52,027 |
| 1 thread that spins for 50 µs | 75,787 | 30,444 |
| 2 threads, and they and the loop spin | 86,536 | 71,138 |
| 3 threads, and they and the loop spin | 81,006 | 102,170 |

The switches forced these variants. The policy spins only while two thirds of the cores are
available, which was never the case on this machine. Without spinning, `benchmarks/interfaces` gave 1.22 (RT) and 1.62 times PostgreSQL's
rate for select-only, but 0.65 (RT) and 0.18 for sysbench's point_select, where PostgreSQL's eight
processes reached 200,000/s.

One client, nine alternating runs of 1 s: a median of 25,697 reads/s before and 23,085 after (best:
33,942 and 41,086), and 608 and 617 commits/s.

## Wrong guesses

- **Sizing by the node's share of the machine**, cores divided by nodes on the host. It kept node
  links on the loop of a local writer, which was worse than the old send threads, and gave one busy
  writer one thread however many cores were idle. Idle time from `/proc/stat` replaced it.
- **Busy time as the time not spent waiting.** A single client often runs on the loop's core, so the
  loop is preempted instead of waiting, and half of all windows were offloaded. With CPU time, none is.
- **`SSL_want_read` instead of `SSL_get_error`**, to avoid clearing the error queue. It can stay true
  after a fatal error, and a handshake with garbage input waited for its timeout. A test found that.

## Races

A build that chose a random thread count and wait strategy every 20 ms ran freight over TLS, with one
writer under ThreadSanitizer. It reported nothing in 1,132 windows with I/O threads, and `check` passed.

## Not built

- **io_uring** would batch system call entries. Entry and descriptor lookup are under 3% of an I/O
  thread; the rest is the TCP stack, waking the receiver and OpenSSL, which it does not remove.
- **Kernel TLS** is not in this kernel, and alone it would leave the encryption in the loop's `send`.
- **Checksums on the I/O threads.** They were 0.2% of the loop.
