# What limits `services` on six writers

Status: the five changes below are in use. **They remove cliffs, and the rate at a p99 of 25 ms is still about that of PostgreSQL.**

## Problem

With zones 1 ms apart, `services` should reach twice PostgreSQL's 9,000 to 10,000 commits/s at a p99 of 25 ms. It met that p99 at 8,000/s.

## Method

A throw-away build logged the duration of every statement, and every loss with its tree and leaf. It ran in `quorate_simulated_bench`, which charges no CPU
time, and on a 32-core virtual machine at scale 20 with 900 clients. There, switches changed every 2 or 3 s within one run. **The host disturbed most of those runs:**
in 11 of 18, the virtual CPUs waited for it for 50 to 290 s. Simulated figures have one seed unless stated, and 1.5 ms between nodes.

## The slowest 1%

| Load on 32 cores, single runs | p50 ms | p99 ms | The slowest 1% |
|---|--:|--:|---|
| 12,000/s | 16 to 35 | 29 to 152 | 32% `redeem_promotion`, 27% `place_order` and 12% `record_payment`, each with one `40001`. 21% had none |
| Closed loop, 15,800 to 17,100/s | 24 to 28 | 750 to 1,140 | All wait for one of the eight promotions, half of them for the whole timeout of 1 s |

About 2% of the transactions are retried, so the p99 is about the median of those: twice the overall median. It meets 25 ms only while that median is
below 12 ms. Of 400 simulated losses in the third second, 54% were on a leaf with one row, and most others shared a leaf that had not been divided yet.

**CPU time sets the median, and contention does not.** With 1.1 ms between nodes, the simulator holds 16,000/s at a p99 of 18 ms. These are the
steps of `record_payment` without a conflict:

| ms | Floor | Median at 12,000/s | 90th percentile | Median in the closed loop |
|---|--:|--:|--:|--:|
| `SELECT ... FOR UPDATE`, with its `sync_logs` round | 1.3 | 3.3 | 6.7 | 5.1 |
| A statement without a round | 0.1 | 0.4 | 1.6 | 0.7 |
| `COMMIT` | 2.8 | 6.6 | 13.8 | 10.2 |

At 12,000/s a commit takes 530 µs on SQL threads, 350 on the writers' loops, 320 on the storage loops and 230 on other threads. Both kinds of loop are then 65 to 70%
busy, and every round passes through them three times. In a profile of writers on a busy machine, socket calls and thread switches had 40%, and no function of Quorate had 3% by itself.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Spare sequence ranges last while they are taken | Redemptions after the first second that reserve a range, for 4 to 9 ms inside their turn; two different simulated loads | 14% | 12% |
| After one collision, reservations by new connections count towards spare ranges too | The same | 12% | None of 599 |
| A placement requests no leaf that starts at its generated key | `40001` in 6,000 scripted insertions of scattered keys | 21 | 0 |
| A lost vote counts once for every two written pages, up to six times | 10,000/s, third second: aborted attempts per commit | 0.123 | 0.092 |
| | The same: requested splits per commit; p99 ms | 0.083; 23.0 | 0.177; 22.7 |
| | Transactions over 25 ms since the cold start | 2,040 | 1,671 |
| | With `more-indexes`: median of the first second, ms | 166 | 17 |
| A missing separator reaches the writer's lock once per period | Not measured. A commit follows 2 right links, and 60 in a cold start | | |
| The random generator looks up SHA-256 once | A million `gen_random_uuid()` on a busy machine, ms | 896; 816; 859 | 490; 440; 460 |

- **Wrong guess:** that spare ranges expired too early. One writer in six never had any: once the others have theirs, its reservations no longer collide.
- **The generated keys were found by accident.** Faster division raised the share of `40001` by a third, all on the table with UUID keys. A placement that had lost
  a vote requested a split at its own key, and could then not move that key to a new leaf. One such error remained in 30,000 commits, and its cause was not examined.

The weight of a lost vote alternated three times on 32 cores, with the other changes in both. The virtual CPUs waited for 34, 30 and 50 s without it, and for 61, 5 and 98 s with it.
Only the second load shows a gain, and the application mix may lose a little. Freight writes at most three pages, so its weight is unchanged.

| Load on a new database | Without | With |
|---|---|---|
| `services` at 9,000/s: seconds until the backlog is gone | 6; 4; 4 | 5; 3; 5 |
| The same: median p99 of three later seconds, ms | 34; 33; 26 | 27; 22; 31 |
| With `more-indexes` at 4,000/s: p99 of the eighth second, ms | 987; 61; 1,794 | 63; 55; 72 |
| Application mix, one-shot hot classes, closed loop: commits/s | 34,700; 35,000; 32,400 | 33,400; 35,700; 29,100 |
| The same: retries per commit, % | 5.2; 5.1; 5.4 | 5.4; 5.3; 5.5 |

## Afterwards

Commit `bbccdae0` ran `compare.py services-rates` three times, for 6 s after 3 s of warm-up. It has unrelated changes too, and its compiler profile was stale.
It did not alternate with an earlier commit. The virtual CPUs waited for 18, 2 and 65 s, and the data check passed.

| Load | Commits/s | p99 ms | `40001`, % |
|---|---|---|---|
| 6,000/s | | 20; 19; 19 | 1.1; 1.0; 1.0 |
| 8,000/s | | 22; 25; 22 | 1.3; 1.4; 1.3 |
| 10,000/s | | 32; 42; 1,253 | 2.0; 2.2; 8.5 |
| Closed loop | 12,995; 14,990; 12,176 | 1,032; 918; 1,122 | 8.1 |
| TPC-C, 16 warehouses, one run | 1,224 new orders | 586 | 55 |
| `hot-rows` at 2,000/s, one disturbed run; then with 50 ms of cache lag | | 2,703; 56 | 9.2; 8.3 |

**From 10,000/s on, and for TPC-C, these are worse than the figures of `8a930e8b`,** which had 16,000 to 17,000 commits/s and 1,900 new orders/s. The cause was not found.
The weight of a lost vote changes nothing in a simulated TPC-C with three warehouses.

## What was not kept

| Option | Result |
|---|---|
| Divide leaves from a tree cost of 32, into 16 parts | On 32 cores at 10,000/s, a backlog of 7 s and then a p99 of 36 to 41 ms. Without the 16 parts, the simulator had 22% fewer lost executions |
| A loser reports all its blocked, changed or recently written leaves | Simulated cold start, mean latency: 63 to 68 ms against 62 |
| 32 fibers for splits instead of 8 | The same: 59 ms. With the previous row and a tree cost of 24, 44 ms |
| A first attempt fails at once if its leaf is reserved | p99 for three seeds: 32.3, 32.6 and 32.0 ms against 31.4, 32.8 and 33.3 |
| Announce versions for 20 s after a claim instead of 2 s | No change within 3 s |
| I/O threads from 40% of a core instead of 85% | On 32 cores at 10,000/s, a median of 17 ms on writers and 18 to 23 on storage nodes, against 13 |
| Always pace as if loaded, and ignore urgency | 4 to 8% more commits in three overloaded runs. It would delay every turn of a hot page, which was not measured |
| Two or five SQL threads instead of three | A median of 17 to 20 ms at 12,000/s, against 16 |
| Split an index on (status, time) only where the status changes | Aborted attempts per commit fell from 0.70 to 0.28, but the p99 only from 56 to 50 ms. The prototype knew the index |
| Shard such an index by default if its status is an enum or has a default | Not built. Job queues have that index, and their `SKIP LOCKED` searches would then validate 32 ranges |

## Limits and the next designs

| Target | Measured limit | Next design |
|---|---|---|
| `services`: twice PostgreSQL at a p99 of 25 ms | 9,000/s with a p99 of 22 to 23 ms and 1.5% `40001`, in the one undisturbed run. 10,000/s had 32 ms or more | The median must stay below 12 ms at twice the rate, so both loops need half their CPU time per commit. Move the application of other writers' redo off the writer's loop, and do not apply it to leaves that this writer never reads, such as the ends of other shards |
| 90% of the peak at three times that load | Not measured. A closed loop has 12,000 to 17,000/s. On a disturbed host, an open loop with a backlog had 11,000 to 14,000/s, and 9% retries | The 900 open transactions cause the retries. Pace the start of new transactions while the writer's rounds take twice their usual time |
| A new database | The first second commits 3,500 to 6,500, and the backlog lasts 3 to 5 s at 9,000/s | In the simulator, each early commit takes 3.7 placements, 6 rebuilt attempts and 3.6 new leaves for generated keys. Limit a writer's undecided attempts while most of them abort |
| Application mix with interactive hot classes: a p99 under 250 ms | 14,500/s and 1.9 s; not measured again | With 900 clients in a closed loop, the busiest hub needs over four times its 150 turns a second. Only [an early row count](turn-order.md#limits) removes both commit rounds from a turn. Precedence for the holder's requests would save at most 3 of a loaded turn's 17 ms |
| TPC-C: twice PostgreSQL | 55% `40001` | The same, because a payment starts with a blind update of its warehouse |
| An index on (status, time) | 4,000/s with a p99 of 55 to 72 ms | [A shard for each busy prefix](turn-order.md#the-index-on-status-time) |
