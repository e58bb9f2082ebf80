# Contention splits

## Problem

Interactive transactions on regional rows should get `40001` in under 2% of cases once leaves have
split. With serial keys, a random unique index, a status index and upserts, they still had about one
retry per commit after 15 s. A leaf was split in two after two sampled conflicts, with one sample
per 20 ms, and a transaction that a queue had blocked gave no sample.

All figures are single runs of six writers and six storage nodes, zones 1 ms apart, on one 32-core
machine shared with compilers (load average 53 to 80). The variants of a table ran at the same time.

## Interactive transactions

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

## One-shot transactions

The same schema with `tracking`, `run --rate 8000 --seconds 20`. Counters are of one writer.

| Variant | Commits/s | Aborted attempts | Of which cascades |
|---|---|---|---|
| Before | 4,046 | 31% | 52% |
| With the changes above | 6,645 | 32% | 62% |
| Cascading aborts split leaves too (chosen) | 7,753 | 19% | 39% |

One counter at 2,000/s kept its p99 (38.7 ms before, 38.9 ms after). So did plain freight at
12,000/s in two of three pairs (57 and 62 ms, 31 and 32 ms). The third pair, and one at 15,000/s, had
a p99 near or above 1 s in one variant, once before and once after the change.

## What failed

- **Overtaking.** The guess was a convoy: a waiting transaction fails every younger interactive one
  on any of its pages. Letting those overtake, unless the waiter was the oldest in all its queues,
  changed nothing measurable once splits were fast. It was removed.
- **Analysing an interactive loss only when it happens.** A winner on another writer is often not
  applied yet, so the last two rows of a leaf were never separated. The scripted test stayed at one
  or two losers of 24 per round. With a second look after the wait, it reaches none by round six.
- **A longer memory.** Keeping a leaf's first conflict for 30 s instead of 5 s gave 3.6% retries
  against 3.5% (3,000/s, 300 clients, seconds 41 to 50, median latency 18 ms). It was not kept.

## Limits

An insertion after the last entry of a leaf is not a split key, because on an ascending index the
next insertions would follow it. Chance collisions stop splitting a leaf when it has fewer than two
in about 5 s. Merges do not know about contention: one writer merged 1,410 pages while it requested
5,479 splits. The effect of either on the size of a table was not measured.
