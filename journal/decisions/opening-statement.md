# Turns that start at the opening statement

Status: in use. Rules 9 and 12 of [Contention](../../docs/protocol.md#contention) describe it. [Later changes](turn-order.md) shortened the path of a loser.

## Problem

On a hot row, every interactive transaction failed two or three times before it had a reservation. Its turn began at its first query, and so
included the `sync_logs` rounds of `READ COMMITTED`. A retry on another connection had no reservation. A commit that was certain to
fail waited for a turn first.

## Design

Page conflicts count from the *opening statement* on. Until its client has a response, that statement can wait and take a later snapshot, and the
result is that of a later arrival. It is not executed again: the snapshot is replaced inside a lookup, if the leaves of all earlier lookups are unchanged.

- The turn of a retry under `READ COMMITTED` starts there, after the round.
- A loser leaves its position under a hash of that statement and its keys, where any connection of the writer finds it.
- A waiting commit fails as soon as its leaf changes. Its retry also reserves its other leaves that have reservations.
- A turn with a successor on its own writer does not wait for a batch.
- Up to four rows that an interactive loser updates together get a leaf each. A loser whose row the winner has erased too requests no split.

## Measurements

`quorate_simulated_bench`, which charges nothing for CPU, with one seed and 1 to 4 s. Each cell has commits/s, the p99 in ms, and the share with `40001`.
The first column is `320d22a4`. The second lacks the last item and the other reserved leaves. The third also has `639ef82e`, which removed most cascades.
Both tables of this section include [turns for first attempts](#first-attempts), which were removed later and account for nearly all of the reduction in `40001`.

| Load | Before | Signatures | All |
|---|---|---|---|
| `hot-rows` at 2,000/s | 1,964; 54; 9.8% | 1,966; 30; 1.1% | 2,005; 28; 0.8% |
| The same, retries on another connection | 1,987; 89; 9.2% | 1,992; 32; 1.2% | 2,024; 39; 1.4% |
| The same, 50 ms of cache lag | 1,997; 66; 9.6% | 1,984; 35; 1.3% | 1,994; 25; 1.1% |
| TPC-C, one warehouse, 30 clients | 396; 155; 71% | 441; 140; 26% | 444; 140; 26% |
| Application mix, closed loop | 11,068; 1,843; 7.2% | 11,029; 1,843; 7.0% | 14,194; 1,212; 6.2% |
| `services`, scale 5, closed loop | 18,475; 668; 13% | | 25,400; 844; 6.3% |
| The same at 8,000/s | 8,130; 24; 2.9% | 8,184; 26; 3.0% | |

The rule on erased rows alone took TPC-C from 2.5 to 1.4 requested splits per commit, and from 0.19 merges to 0.007. The other items were not measured apart.

On 32 idle cores, zones 1 ms apart, three alternating runs of 4 s passed the data check:

| Load | `8d2da28b` | With this change |
|---|---|---|
| `services`, scale 20, at 8,000/s: p99 ms | 2,998; 54; 2,064 | 33; 29; 995 |
| The same: `40001` | 8.6; 3.0; 8.6% | 2.4; 2.2; 3.3% |
| Closed loop: commits/s | 9,684; 11,065; 8,403 | 12,381; 11,966; 9,798 |
| TPC-C, 8 warehouses, 240 clients: new orders/s | 891; 874; 804 | 920; 864; 928 |
| The same: `40001` | 73; 73; 74% | 32; 32; 32% |

## First attempts

In `309c874d`, a first attempt with a loser's signature queued behind the reservations of its leaf, and then had an exclusive turn of up to 70 ms.
Other statements thus waited for an open transaction that was no retry, which the default rules out. That variant belongs to opt-in waiting, and is the
`txn.queued_first_attempt` branch of that commit. `OpeningStatementTest.NoStatementWaitsForAFirstAttempt` fails with it.

Three variants of `bb23ae1c` ran in `quorate_simulated_bench`, after 2 s of warm-up. The cells are as above.

| Load | Queues, then has a turn (removed) | Does not queue (in use) | Queues, then holds nothing |
|---|---|---|---|
| `services`, scale 5, at 8,000/s, 1 s | 8,068; 26; 3.3% | 7,972; 25; 3.0% | 8,007; 26; 2.9% |
| The same: p99 of each second of warm-up | 309; 34 | 475; 319 | 385; 34 |
| `hot-rows` at 2,000/s, 3 s, seed 1 | 2,025; 39; 0.9% | 2,016; 27; 8.7% | 1,979; 134; 7.8% |
| Seed 2 | 1,950; 22; 1.4% | 1,999; 27; 9.2% | 1,985; 240; 8.4% |
| Seed 3 | 2,016; 30; 0.7% | 1,997; 68; 8.6% | 2,000; 214; 8.2% |
| Seed 1, all interactive, which overloads it | 1,335; 3,326; 62% | 1,509; 3,310; 69% | 1,466; 3,244; 68% |
| TPC-C, one warehouse, 30 interactive clients, 4 s | 446; 141; 26% | 445; 129; 73% | 444; 150; 52% |

The turn saves `40001` errors, but adds no throughput. A first attempt that holds nothing after its wait usually still loses, and then queues a second time.

## What was not kept

| Option | Result in the simulator, for `services` at 8,000/s |
|---|---|
| First attempts take a turn for 1 s after a loss, even without a queue | 2.0% `40001` against 2.9%, at the same p99. That is a lock with a timeout, which the default rules out |
| Shard the indexes on (parent, time) | 0.165 aborted attempts per commit against 0.163, and a p99 of 28 against 25 ms. Each read would search 32 ranges |

Letting an interactive retry claim all its pages only after five losses did not change TPC-C.
The guess that TPC-C was limited by the CPU time of its retries was wrong: with 60% fewer, its rate stayed, and the machine was 42% idle either way.

## Limits

- **A turn includes both commit rounds,** because no client may see an undecided row. A warehouse commits a payment every 4.7 ms in the simulator, and about every 9 ms
  on 32 cores. Only a blind update could overlap those rounds, by returning its row count early.
- **The holder's requests have no precedence in its writer.** In the closed loop of `services`, a transaction without conflicts took 30 ms, and each
  promotion committed every 22 ms. Its queue then exceeds the 1 s that a statement waits.
- **A signature does not identify a client.** One first attempt per loss can be taken for the retry, and then has its reservation.
- **A first attempt on a busy row** fails whenever that row has a queue, as in the hub transfers of the application mix.
  In a closed loop, nearly all 900 clients wait for those rows, so the p99 stays above 1 s.
