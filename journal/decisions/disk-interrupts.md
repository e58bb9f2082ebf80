# A p99 of hundreds of milliseconds on a half-idle machine

## Problem

Freight at 40,000/s, with 200 segments and zones 1 ms apart, had a p99 of 232 ms without any fault. Release
0.1.0 had published 16 ms, and a run of that release through pgbench had given 141 ms.

## Finding the cause

| Guess | Evidence |
|---|---|
| A regression | No. The release had 123 ms beside 87 ms, one run each |
| The first seconds, checkpoints or compaction | Bad seconds came throughout a run, also while none of those threads ran |
| The scrub, or work per segment and tick | Their CPU time was the same in every second, and ticks are under 1% of a storage loop |
| The hot pages | Scans had the same p99 as hub transfers, and the median stayed at 4.5 ms |
| Other tenants of the host | They add to it: with a sixth of the CPU time stolen, the release had 41 ms. But the worst seconds had no stolen time |

One region at a time fell behind, for up to half a second. Samples of each thread every 50 ms showed that its
writer's loop then never slept. A profile of those intervals alone had the loop on core 31 in seven of eight,
and more than half of its samples in interrupt handlers.

The disk has one queue, and core 31 takes all its interrupts. Six WALs make 9,000 durable writes a second, each a
write and a flush. The kernel is built without `CONFIG_IRQ_TIME_ACCOUNTING`, so it takes that core for
idle. A loop that needs 70% of a core saturates there, and a thread that never sleeps is rarely moved.

| Affinity of one running cluster and its clients | p99, ms |
|---|--:|
| All 32 cores, four runs | 35, 87, 167, 177 |
| Cores 1 to 31 | 95 |
| Cores 0 to 30 | 21 |

The release's figures were measured under `taskset -c 0-27`, which happened to exclude the core. The affinity of the
pgbench run is not known. On the same cores, pgbench and `quorate bench` agree to within the
spread between runs.

## Options

| Option | Outcome |
|---|---|
| Fewer WAL writes: at least 1.5 ms between them | Each turn on a hot page gets longer. In a closed loop, 123,000 and 127,000 commits/s against 149,000 and 132,000 |
| Document `taskset` | The default stays bad |
| **`cluster start` and `bench run` leave out the core that completes most disk requests, from 16 cores on** | Chosen |

`quorate node` does not, because one WAL causes a sixth of the interrupts, and a writer's machine has none.
With only the nodes kept off the core, single regions still had seconds with a p99 of 50 ms, so the load generator
avoids it too. [Benchmarks](../../docs/benchmarks.md#many-segments-and-degraded-nodes) has the results.

The 330 µs of CPU per commit in these runs are not a symptom. At 40,000/s a batch holds few commits, and the
loops are 70% busy with frames and wake-ups.
