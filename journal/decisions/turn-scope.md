# What a turn covers

## Problem

On 32 idle cores with zones 1 ms apart, the `services` mix held 1,000 commits/s. Offered 2,000/s, it fell to 900/s.
`quorate_hot_pages` listed lookup tables that nobody writes. TPC-C became slower with more clients, and listed `item`.

## Method

The development machine was overloaded, so the figures are from the simulator, with a throw-away driver for the mixes of
`quorate bench`. It has six writers, 0.55 to 0.75 ms between nodes, **no CPU cost**, and one seed. Its collapse matched the
real one: 970 against 1,090 commits/s in a closed loop. The `services` figure is the second second of a closed loop of
900 clients at scale 10, so it includes cold caches and indexes that have not been split yet. TPC-C has 6 warehouses and 180 clients.

## Changes

Each row adds to the one above. The figures are commits/s.

| Change | `services` | TPC-C |
|---|--:|--:|
| None | 950 | 500 |
| A validated leaf is claimed as validated, and such turns overlap | 1,610 | 1,870 |
| "Large" means over 16 pages in one tree, not in all | 2,370 | |
| The placement of a retry is exclusive only on its reserved leaves | 3,360 | 1,920 |
| A shared turn with over four pages claims them all after five losses, not two | 4,660 | |

TPC-C had 990, 790 and 500 commits/s with 3, 10 and 30 clients per warehouse, and now has 1,040, 1,930 and 1,920.

On 32 idle cores with zones 1 ms apart, three alternating runs of 4 to 6 s each passed the data check:

| Load | `98218b5b`: per second | p99 ms | `5e616a27`: per second | p99 ms |
|---|---|---|---|---|
| `services`, scale 10, closed loop of 900 | 876; 944; 942 | 1,696; 1,548; 1,565 | 3,996; 4,854; 4,447 | 1,450; 1,286; 1,434 |
| TPC-C new orders, 6 warehouses, 180 clients | 265; 242; 266 | 717; 627; 522 | 750; 761; 763 | 241; 236; 254 |
| `hot-rows`, offered 2,000/s | 1,994; 1,989; 1,992 | 67; 63; 52 | 1,992; 1,992; 1,991 | 69; 73; 47 |

The share of `services` with `40001` fell from 21 to 15%.

## What was not kept

| Option | Result |
|---|---|
| Reserve after the first loss, on a leaf with eight recent ones | `hot-rows` at 2,000/s, p99 for three seeds: 64, 72 and 53 ms against 55, 83 and 85. Reserving after every first loss cost TPC-C 6 to 12% |
| A placement that loses on a row's leaf claims no other leaf | 5,620/s in the closed loop, but no change at a steady 9,000/s without the indexes on `updated_at`. One seed cannot tell the first from chance |
| Consumers of a queue neither claim all their pages nor prevent splits. An erased `updated_at` entry looks like one | 5,830/s. Real queues need that rule |
| Give each row of an interactive loser its own leaf, also if it changes two together | Application mix: 12,100 against 10,600/s, with a p99 of 1.7 against 1.9 s. Half of the transfers use the busiest hub, whatever the leaves. It [slows one-shot chains](contention-splits.md) |

## Limits

- **Indexes on `updated_at`.** At `5e616a27`, most of the remaining wait was for the erasure of an entry in another writer's range. Without those
  indexes, 9,000/s hold at a p99 of 35 ms with 3.4% `40001`, and closed loops with the options above reached about 20,000/s.
- **One row commits about 220 interactive transactions per second.** A turn has two storage rounds and the client's round trips.
  Under `READ COMMITTED` it also has a `sync_logs` round for each statement up to the first write. Starting the turn after those
  rounds is the next step.
- **The marker of a busy parent shares its leaf with other markers,** so `FOR UPDATE` of unrelated rows waits behind that parent.
