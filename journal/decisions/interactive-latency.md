# The latency and CPU time of interactive transactions

Status: in use. Rule S11 of [the protocol](../../docs/protocol.md#reads) describes the early stream.

## Problem

With zones 1 ms apart, the `services` mix had a p99 of 25 ms at 4,000 commits/s, and took 1,400 to 3,000 µs of server CPU per commit.

## Method

An idle 32-core virtual machine ran six writers and 900 clients at scale 20. A temporary build had counters, and switches that changed
between runs of 2 or 3 s on one cluster. *Without conflicts* means `--weight redeem_promotion=0 --customer-skew 0.2`; about 2% of those
transactions still lose on a shared page. The runs are short, the caches were still filling, and equal runs differed by 20%.

## Where the time went

Commit `abb9addb`, without conflicts, at 4,000/s, in one run. A mean transaction has 5.7 requests, 1.33 `sync_logs` rounds, and a pause of the client.

| Part | ms | Floor | The floor assumes |
|---|--:|--:|---|
| The client's pause | 0.9 | 0.9 | |
| `sync_logs`: waiting for the batch, and resuming | 0.3 | 0 | |
| Until the fourth reply | 2.1 | 1.3 | One round trip each |
| Waiting for the entries that the replies named | 1.4 | 0 | |
| Vote round | 1.6 | 1.0 | |
| WAL write | 0.5 | 0.35 | |
| The rest of the log round, and two waits for a batch | 2.3 | 1.0 | |
| The remainder: requests, execution, page misses | 3.4 | 0.8 | 0.1 ms per request, and 0.25 ms of execution |
| Median | 12.5 | 5.4 | |

| µs of CPU per commit | At 4,000/s | Saturated |
|---|--:|--:|
| Writers' loops | 974 | 470 to 690 |
| Writers' I/O threads | 691 | 280 to 410 |
| Storage loops | 893 | 290 to 490 |
| WAL threads | 258 | 75 to 105 |
| Page reads, checkpoints and the rest | 350 | 80 to 200 |
| Frames | 39 | 10 to 16 |

The two columns differ by about 60 µs per frame, which includes the wake-ups and the timers of the simulated zones. In a profile of saturated
writers, statements took 22%, commits 12%, other writers' entries 8%, socket calls 18%, sleeping and waking 9%, and page faults 4.5%.
Parsing and planning unnamed statements took under 2%, so that lead was wrong.

**The six loops were the limit, with or without conflicts,** while half of the cores were idle. No I/O or pacing policy changed that.
These are single runs without conflicts, offered 12,000 or 16,000/s:

| Variant | Commits/s | Loop, µs |
|---|--:|--:|
| Default | 7,794; 8,872; 9,736 | 601 to 746 |
| No I/O thread | 6,596 | 904 |
| One I/O thread that blocks; spins; polls periodically | 9,548; 9,230; 12,542 | 597; 615; 473 |
| Two that block; poll periodically | 10,408; 10,458 | 573; 565 |
| One that blocks, with batches 0.6 ms; 1 ms apart | 8,288; 11,554 | 686; 514 |
| Two SQL threads | 12,901 | 342, and 811 on those threads |

## The early stream

A round named every entry that was durable when the replicas answered. The author learns that one message delay later, and its stream takes
another, so nearly every round waited for the slowest of five other loops.

| Option | Objection |
|---|---|
| Await only the entries on the pages that the statement read | Needs their pages in the replies, withheld output and a second execution |
| Ask the authors what they have acknowledged | Ten more frames, and every round depends on every writer |
| Announce entries before they are acknowledged, under leases | Safety would depend on clocks |
| **Stream an entry when it is appended, and evaluate L3 on the replies** | |

The third lowest of six positions is on four replicas, so six replies prove their own target to be chosen. The notice that replaces the
chosen entry waits up to 1 ms for the next entry's frame. It would still add frames to lone commits, so a writer requests the early stream only from 400 rounds a second on.

In `quorate_simulated_bench` at 8,000/s, the median fell from 8.77 to 8.16 ms, that of `place_order` from 9.66 to 8.77 ms, and log fetches from 0.19 to 0.03 per commit.

## Page faults

A writer's cache grew by 3.7 KB per commit of the cluster. The first access to a huge page took **5.7 ms** on these machines, whose host provides
memory on demand, and small pages took 1.2 ms per 2 MiB. That implies about 15 stalls of each loop per second at 8,000 commits/s, until its cache was full.

A thread now allocates, touches and frees 4 MiB in the arena of each loop. In a profile, it then had 95% of the time for zeroing pages.

**The first version deadlocked.** It passed resident blocks to jemalloc through extent hooks. With any custom hooks, a new I/O thread blocked on a
mutex of jemalloc 5.3 inside `free`, and so did the loop. Probably a hook call initializes the thread's state, and allocates, while that mutex is held.

## Both changes on 32 cores

Three SQL threads per writer, and the whole mix offered at 8,000/s. The variants ran in this order on each of three new databases. **The host was disturbed:** the virtual
CPUs waited for it for 73 to 120 s in each 50 s. Every run had a backlog on the busy rows, with a p99 of 0.2 to 1.4 s, so only the first column of figures is reliable.

| Variant | A round after its fourth reply, ms | Median ms | Server CPU µs/commit |
|---|---|---|---|
| Neither | 5.7; 2.6; 2.8 | 399; 51; 65 | 2,103; 1,919; 1,960 |
| Prefaulting | 2.2; 1.9; 3.0 | 27; 24; 42 | 1,960; 1,884; 1,893 |
| The early stream | 0.34; 0.52; 0.40 | 27; 30; 26 | 2,058; 1,892; 1,894 |
| Both | 0.37; 0.44; 0.37 | 23; 28; 28 | 2,022; 1,986; 1,929 |
| Both, and every writer counts as loaded | 0.83; 0.36; 0.17 | 38; 22; 13 | 1,834; 1,896; 1,773 |

At 4,000 and 6,000/s, the first column was 0.1 to 0.3 ms in the least disturbed runs, against 0.9 ms without the early stream. The gain of prefaulting is not resolved here.
The last row was not adopted, because its gain is within the noise. Urgent requests close most batches: ignoring their urgency took a writer from 0.6 batches per commit to 0.24,
and the frames per commit from 8–10 to 6–8.

**A new database collapses first.** While its tables have few leaves, 8.7% of the transactions without shared rows got `40001` in a closed loop, and
re-executions took the rate down to 4,340/s when 12,000 were offered. A profile showed no single cause.

## The search for markers

Each insertion into an index on time searched the markers of every writer with an open-ended cursor, which went on through empty leaves, read
ahead, and prefetched each leaf whole. That was 3.7% of a writer's CPU time. The search now stops at the high key of the key's leaf.

## pgbench and sysbench

`benchmarks/interfaces.py` on six cores of a busy machine, two runs each, with the changes above. The figures are Quorate's speed divided by PostgreSQL's.

| Case | One SQL thread, the default there | `--writer-threads 5` |
|---|--:|--:|
| pgbench select-only; simple-update; tpcb-like | 1.34; 1.11; 0.81 | 1.75; 1.07; 1.04 |
| sysbench point_select; read_only | 0.27; 0.24 | 1.05; 0.64 |
| sysbench read_write; write_only | 0.59; 0.90 | 0.74; 0.82 |
| sysbench update_index; insert | 1.14; 1.12 | 1.33; 1.32 |

The worst ratios come from the thread count, which assumes that all six writers of the machine are busy. A writer that adds threads while its machine has idle cores
is the next design to try. In `read_only`, 3% of the writer's time was a bytewise search for escapes in sort keys, which is now vectorized; its gain was not measured.

## Not built

- **A keyed write's row count before its confirmation.** No block of `services` starts with a blind write.
- **A round at `BEGIN`** cannot serve a later statement ([skipped logs](skipped-logs.md)).
