# Waiting for open transactions

## Problem

TPC-C got slower with more clients. Transactions that got `40001`, with four clients per warehouse:

| Cause | By default | With replay |
|---|---|---|
| New orders, on the district's row | 28% | 16% in all. The error often named `warehouse`, which was only the first changed read |
| New orders, on a leaf of `stock`, mostly for different rows | 11% | 0.7% |
| Payments, on the warehouse's row | 28% | None |
| Deliveries, on the oldest new order | 15% | 24% |
| No rival: a read seemed stale | 0.03% | 0.04% |

A new order was doomed at its second statement and ran 35 more. Its third try then claimed all its
pages, and so failed the transactions in progress on them.

## Options

| Option | Result |
|---|---|
| Split hot leaves faster | Not built: most conflicts are on one row |
| Fail at the statement whose row has changed | Not enough alone: the winner has usually not committed yet |
| Wait for the open transaction that has written the row, then run again or fail (chosen) | See below. It is a hint within one writer, so it needs no message, and no commit waits for it |
| Then continue on a newer snapshot, also by default | Rejected: two transactions that visibly overlap would commit on one page. Only a first statement can, or a replay |

The waits start after 16 conflicts on a table, so a script that interleaves two connections from one
thread rarely waits. With replay, a statement that returns only a row count does not wait: its replay
joins a chain, whereas a wait would pass a hot row on at the speed of the clients.

## Measurements

One binary with the waits switched on and off, alternately; 24 warehouses, six writers, 32 cores, runs of
3 s on caches that were still filling. New orders per second, and transactions with `40001`:

| Load | Without | With |
|---|---|---|
| 96 clients | 984; 890 (27%) | 2,082; 2,128 (18%) |
| 96 clients, replay | 2,178; 2,148 (9%) | 2,320; 2,359 (0.03%) |
| 48 clients | 1,457 (13%) | 1,505 (7%) |
| 96 clients, each transaction on a random warehouse | 545 (34%) | 764 (32%) |

With replay, a commit then takes 1.85 ms of CPU on the writers, 1.0 ms on the storage nodes and 0.8 ms
in the client. `COMMIT` takes 2.3 ms of a new order's 27. Per commit there are 0.1 waits for a rival,
0.12 for a pending commit, 0.002 for a turn and 0.3 page fetches.

In the simulator, which has no CPU limit, one seed each:

| Load, without replay | Without | With |
|---|---|---|
| Interactive freight, closed loop, commits/s | 16,300 | 22,800 |
| One interactive counter, 150 clients on one writer | 565/s; all get `40001` | 562/s; none does |
| The same on six writers | 665/s; all | 616/s; 81% |

## What failed

- **Ending a wait 100 ms after the rival's write.** With eight clients per warehouse on a saturated
  machine, new orders took longer than that, and the rate was 476 commits/s against 1,080 with four.
  The 100 ms now count from the rival's last write.
- **Waiting for inserts.** From empty tables, the application mix cleared its backlog 0.25 to 0.5 s later
  in the simulator, with more errors on the tables that it inserts into. Inserts no longer wait; the
  start was not measured again.
- **A turn after the first early loss,** where other writers compete. Errors on the counter fell from
  81% to 27%, but freight fell from 22,800 to 20,600/s. Removed.
- **Exempting later commits of the own writer from the freshness check.** The rare errors without a rival
  make nearly every block [synchronize first](current-writes.md). With the exemption, 0.06% of commits still
  had one, against 0.07%, so it was removed. The cause of the rest was not found.
