# Contention splits

## Problem

Interactive transactions on regional rows should get `40001` in under 2% of cases once leaves have
split. With serial keys, a random unique index, a status index and upserts, they still had about one
retry per commit after 15 s. A leaf was split in two after two sampled conflicts, with one sample
per 20 ms, and a transaction that a queue had blocked gave no sample.

The figures of the first version are single runs of six writers and six storage nodes, zones 1 ms apart, on one 32-core
machine shared with compilers (load average 53 to 80). The variants of a table ran at the same time.

## First version: interactive transactions

`bench load --scale 10 --with serial-keys,random-index,status-index,upserts`, then
`run --mix regional --mode interactive --rate 2000 --clients 300 --seconds 25`.

| Variant | Retries in the run | Retries per commit, last 5 s | Backlog cleared |
|---|---|---|---|
| Before | 15,701, at half the rate | 41% | Never |
| Splits between successive losers, batched per leaf; overtaking | 14,451 | 6.2% | After 21 s |
| The same, with larger sequence ranges | 8,622 | 2.7% | Within 10 s |
| The same, without overtaking (chosen) | 8,425 | 2.8% | Within 10 s |

The remaining rate follows the duration of a transaction, and so the load on the machine. At 3,000/s
with 300 clients, an earlier build reached 1.0% after 40 s, with a median latency of 5 ms. The final
one at scale 20, 5,000/s and 900 clients had 2.2% at a median of 14 ms and 7% at 41 ms, mostly on the
status index. Splitting at losers' keys and batching were not measured separately.

## First version: one-shot transactions

The same schema with `tracking`, `run --rate 8000 --seconds 20`. Counters are of one writer.

| Variant | Commits/s | Aborted attempts | Of which cascades |
|---|---|---|---|
| Before | 4,046 | 31% | 52% |
| With the changes above | 6,645 | 32% | 62% |
| Cascading aborts split leaves too (chosen) | 7,753 | 19% | 39% |

One counter at 2,000/s kept its p99 (38.7 ms before, 38.9 ms after). So did plain freight at
12,000/s in two of three pairs (57 and 62 ms, 31 and 32 ms). The third pair, and one at 15,000/s, had
a p99 near or above 1 s in one variant, once before and once after the change.

## First version: what failed

- **Overtaking.** The guess was a convoy: a waiting transaction fails every younger interactive one
  on any of its pages. Letting those overtake, unless the waiter was the oldest in all its queues,
  changed nothing measurable once splits were fast. It was removed.
- **Analysing an interactive loss only when it happens.** A winner on another writer is often not
  applied yet, so the last two rows of a leaf were never separated. The scripted test stayed at one
  or two losers of 24 per round. With a second look after the wait, it reaches none by round six.
- **A longer memory.** Keeping a leaf's first conflict for 30 s instead of 5 s gave 3.6% retries
  against 3.5% (3,000/s, 300 clients, seconds 41 to 50, median latency 18 ms). It was not kept.

## Second version: costs instead of winners

That version still left 2.2 to 7% of interactive transactions with `40001`. Counting the errors by
index showed no single cause. At the end of a 24 s run at 4,000/s, half were on the status index,
a fifth on the index of events by shipment, a tenth on the random index, and the rest on three more.
The conflicts were chance collisions over many leaves, each too rare to reach a per-leaf threshold,
and each split removed little. With L leaves the conflict rate goes as 1/L, so L grows only as the
square root of time, and the factor is the number of leaves that one conflict adds.

Conflicts now have a cost per leaf and per tree (rules 10 to 13 of the protocol). The comparison
with the winner is gone, and with it the second look after the wait.

Variants side by side on an overloaded machine, scale 5, 300 interactive clients, saturated. Retries
per commit in the last 6 s of 16 to 18 s; only the ratios mean anything:

| Parts per conflict | First run | Second run |
|---|---|---|
| First version, with [pending commits](pending-commits.md) | 40% | |
| Only at the loser's key | 19% | |
| 4 | 10.5% | 10.7% |
| 8 (chosen) | | 9.3% |
| 16 | | 9.1%, with 48% more splits |

The machine was too noisy for more, so the rest was tried in the simulator, with a throw-away copy of
the workload on raw trees: 900 clients, 10,000/s, 0.5 ms between any two nodes, one seed.

| Change | Before | After |
|---|---|---|
| One-shot: analyse every conflict, not one per leaf and tick | First second: 55% aborts, p99 412 ms | 24%, 171 ms |
| One-shot, plain schema: costs for direct conflicts too | Third second: 2.2% aborts, 8.5% queued | 1.5%, 6.0% |
| At most 16 splits of a leaf per transaction | Interactive, first second: 3,854 commits | 6,719 |

The second and third changes came with smaller ones that were not measured apart.

On a separate machine at `18de8a1`, scale 20, zones 1 ms apart, all five features, single runs:

| Load | Commits/s | p99 ms | Result | Splits requested |
|---|---|---|---|---|
| Interactive, regional, 10,000/s, after 12 s | 10,030 | 9.7 | 0.7% get `40001` | 41,202 |
| Then in a closed loop, after 6 s | 41,650 | 49.9 | 4.8% | 184,693 |
| Then one-shot freight, closed loop | 52,724 | 54.3 | 1.7% aborts of all kinds | 59,489 |

**A longer closed loop.** On the development machine at `548e4fc`, the share of retries fell from 17% in
second 5 to 3.3% in second 20, and stayed at 2.5 to 2.7% from second 30 to 45, at 30,000 to 40,000/s. Of
the twelve hottest leaves by then, eight held one row, so no split can help them, and four belonged to
the unique index on random keys. Every new run also starts slowly: 3,900 and 6,600 commits in its first
two seconds at an offered 20,000/s, with 253 expired turns on one writer, and a backlog until second 7.
Its new insertion points probably have to split first; that was not confirmed.

**Growth.** A request adds at most one leaf, so these are at most 320 MiB, 1.4 GiB and 460 MiB of
cache over six writers. Plain freight requests 5,000 to 8,000 at 40,000/s and 20,000 in a closed loop,
against 340 and 1,700 before. Without a limit, a tree on which splits do not help would grow for
ever, hence the budget. It was 16,384 and 6 per second in these runs.

**Merges** used to take any underfull leaf 10 s after its last deletion, and so undid splits on the
status index. They now need 10 s without any write. Merging an idle leaf adds no conflicts to its
sibling, so the sibling is not examined.

### What failed

- **Waking the queue of a leaf that has split.** Its waiters take turns on a page that no longer has
  their rows, so this looked like a sure gain, and on the overloaded machine it seemed to be one
  (10.5% against 12.6%). In the simulator it doubled the errors (13,286 against 6,763): all waiters
  retried at once, before the parent had the separators, and followed 2.4 million right links instead
  of 124,000. Removed.
- **Splitting rows that are written together,** for interactive losers. On the hub table and the
  counter, interactive throughput rose from 360 to 600/s. But one-shot transactions on the split table
  then had a p99 of 25 ms instead of 13 at 2,000/s, and of 85 instead of 16 at 5,000/s, because
  each needs turns on two pages. Merging the leaves back was not built: mixed workloads would
  alternate between the two states.
- **Claiming all pages only after the fourth loss** instead of the second changed nothing.
- **A 10 ms limit on maintenance transactions,** to keep them from holding pages with a cold cache. It
  would have starved separators during bulk loads. Instead only splits, which touch one leaf, have
  precedence, and separators prefetch their pages.
- **Splits that could spill.** A split held its turn on the spill registry's leaf while its own spill
  waited for that leaf. The simulator found it in 17 of 1,000 seeds.

## Limits

An insertion after the last entry of a leaf is not a split key, because on an ascending index the
next insertions would follow it. A conflict on a page that was only read or locked causes no split.
Split leaves are not merged again unless rows are deleted.

## The first seconds

From empty event tables, the application mix had a backlog for several seconds. Every writer inserts
into the same few leaves, and splits around single rows separate them slowly. Even division is much
faster, but began only at a tree cost of 512.

The variants ran in the simulator, which has no CPU cost: 900 clients, 30,000 commits/s, 0.5 to 1 ms
between nodes. Each cell is the time in seconds until the p99 was below 40 ms, for each seed.

| Variant | With replay | By default |
|---|---|---|
| Division from a cost of 512 | 1.25; 1.25; 1.25; 1.5 | Over 2; 1.75 |
| From 128 (chosen) | 1.0; 0.75; 1.0; 1.0 | 1.5; 1.5 |
| From 32 | 0.75; 0.75; 1.25; 1.0 | 1.5; 1.25 |
| From 512, and a hot leaf is split where the first differing byte of its keys changes | 1.25; 1.25; 1.25; 1.25 | Over 2; 1.75 |

The last row was meant to separate tenants or regions in one step. Its first seed, at 20,000/s, cut the
highest p99 from 678 to 212 ms. That was chance, as the other seeds show. At 32, a single client error
would divide a leaf.
