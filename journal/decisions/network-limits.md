# What limits a cluster on a network

## Problem

Freight was to reach 200,000 commits/s on six writers, and regional 500,000 on sixteen. The assumption
was that [messages](network-frames.md) were the cost to remove. The first run on
[separate machines](../../docs/separate-machines.md) gave 194,000 for regional on six writers, but 103,000
for freight and 10,000 for the application mix, with 40% of the writers' cores idle.

## Method

One binary had a switch for each variant, which it read from a file while it ran, and counted messages
and bytes by type. Each figure is a run of 5 to 14 s, without `check`. The idle round trip was 2.7 to
2.9 ms. Steal time differs from minute to minute, so differences below 10% mean little.

## A turn on a hot page ends at its first loser

`hub_transfer` committed 3,400 to 4,100 times a second at every scale and writer count. It is 4% of
freight, so that capped the mix, and most clients waited in its queue. A turn executed several hundred
queued transactions as one chain. Each also writes a shipment's leaf, which it can lose to another
region's scan, and that aborts all behind it: three of four aborts were cascading.

Six writers, scale 20, closed loop. The two columns are different machines and builds.

| Change | 4,500 clients: commits/s | 5,400 clients: commits/s (p99, ms) | Kept |
|---|--:|--:|---|
| None | 97,700; 98,300 | 103,900 (946); 98,800 (1,045) | |
| A: a turn's deadline grows with its length | 93,800 | | With C |
| B: a requeued transaction gets a new priority, so that it does not preempt the running turn | 102,100 | | No |
| A and B | 101,800 | | |
| A, B and at most 128 transactions per turn | 101,900 | | No |
| A, B and no speculation | 105,600 | | No |
| C: a queued transaction claims every page that it writes, from a queue of 16; of 4 | | 123,000 (416); 121,000 (356) | Yes |
| **A and C**, from a queue of 16; of 4; of 1 | | 124,200 (428); 132,700 (301); 134,000 (251) | Of 4 |
| A, B and C, from a queue of 16; of 4 | | 131,800 (228); 136,300 (212) | No |

B was dropped because age is what keeps a loser from starving. At 40,000/s, no variant changed the
latency. With C, the writer's lock is the limit: without its hot classes, freight made 124,000/s on the
earlier build. Each writer caches the leaves of all regions, so it applies every commit of the cluster.

## Cascades in the application mix

A writer's scans all append to its leaf of the time index, so they are one chain, and 94% of aborts are
cascading. Two changes were tried with replay and 1,500 clients. A *visitor*, a chained transaction that
writes a page whose last writer is another, claims that page before it joins the chain. A replica sends
the last writer of a claimed page a *hint*, which makes its transactions queue.

| Change | Commits/s | Aborts/s per writer |
|---|--:|--:|
| None | 21,000 | 3,960 |
| Hints | 20,800 | 3,170 |
| Visitors' claims | 16,200 | 2,340 |
| Both | 22,300; 18,900 | 690; 850 |

Together they remove four of five aborts, but the claims and 18,000 hints a second take as much of the
lock. Neither was kept. Writers could announce their undecided writes to each other more cheaply, but
they may send each other nothing before a commit.

## Redo only for the writers that cache the page

Its best case was measured without building it. In the regional mix no writer reads another's leaves, so
a switch left their redo out of the stream, and kept each record's page and version, which V3 and W7 need.

| Sixteen writers | Commits/s | Stream into a writer | Commit loop |
|---|--:|--:|--:|
| All redo | 359,400; 382,900 | 63 to 68 MB/s | 66% |
| Page and version only | 419,300 | 12 MB/s | 60% |

That is 10 to 17%, before the cost of tracking what each writer caches and of encoding an entry for each.
Freight would gain little, because every writer caches those leaves. It was not built.

## Messages

| Change | Measured | Kept |
|---|---|---|
| Watches are answered with up to 32 KiB, not 128 | With 24 KiB, a storage node's watch replies fell from 13.8 to 0.4 MB/s in a closed loop; 106,100 against 101,800 commits/s | Yes |
| Overlapping `sync_logs` rounds start with the batch, and a log fetch waits a round trip for the stream | Application mix at 5,000/s: 11,100 and 12,000 frames/s against 12,700 twice; p99 73 and 63 ms against 78 and 72. Not measured apart | Yes |
| Two batches per round trip, not four | Freight at 40,000/s: 7,200 frames/s against 8,600; p50 18.8 against 19.1 ms | No |
| Also no watches, a delayed stream and no urgent sends | 5,400 frames/s; p50 17.2 ms, against 16.1 and 19.1 without any change | No |
| Ten batches per round trip | 10,300 frames/s; p50 16.6 ms | No |
| The small messages of one loop iteration share an acquisition of the writer's lock (`7d068e6`) | Closed loop: freight 134,700 and 127,100 commits/s against 138,100 and 157,100; application mix 21,600 and 24,400 against 23,000 and 20,400 | No |
| Abort notices only to the page's claimants and voters | Not measured apart. A writer between two claims would miss one, and speculate on an aborted version for 100 ms | No |

So a third fewer frames do not change the latency on this network. A commit takes three loaded round
trips, two of which wait for the fourth of six replies.

## Wrong guesses

- **TCP congestion control.** The machines default to BBR, and the first pair of runs had a p50 of 21.9 ms
  with it and 16.1 with Reno. That was steal time. Alternating it on the node links gave 16.3, 14.8, 14.0 and 14.1 ms.
- **A split hub table,** whose transactions would need turns on two pages. `quorate_hot_pages` showed one leaf.
- **Six SQL threads instead of four** as the cause of 17,000 replayed commits/s after 22,000. Alternating
  them on a new database gave 22,400 and 24,900 with four, and 23,400 with six. The slower database had
  first run without replay; why that would matter was not found.

## Builds

| Figures of [the manual](../../docs/separate-machines.md) | Commit |
|---|---|
| All but the following | `68cd9de` |
| The load of 102 GB | `762370d` |
| Regional on 16 writers, at scale 2 | `7b3a706` with the kept changes of [Messages](#messages) and the narrower abort notices |
| Freight on 16 writers at scale 5, and on six at scale 50 | About `478537a`, before C |
| Sixty minutes | About `388654f`, before jemalloc kept free memory for two minutes |

Twelve writers were not measured. On 16 writers and empty tables, `478537a` left two regions with latencies
of over 6 s at first, and 835 clients timed out. That start was not repeated with a later build.
