# A committer without the writer's lock

Status: step 1 is built. The others are a design.

## Problem

One lock guards everything that a writer's threads share ([writer threads](writer-threads.md)). It limits a writer to
one second of holding time per second, whatever its core count.

A temporary build counted acquisitions and holding time by call site, per commit: one writer with two SQL threads, 1 ms
between zones, and 60 to 100 clients, all on four busy cores. These are single runs, and sites that did not change
differ by up to 25% between them.

| Site | `application`, before step 1 | After | `services`, before | After |
|---|---|---|---|---|
| Reading a changed page | 1.7 times, 4.3 µs | 0.06, 0.1 µs | 11.8, 16.8 µs | 0.14, 0.2 µs |
| Releasing pins | 0.5, 0.8 µs | None | 0.4, 0.8 µs | None |
| Beginning, or renewing a snapshot | 1.0, 1.5 µs | 0.9, 1.3 µs | 4.3, 8.5 µs | 3.7, 7.3 µs |
| Waking from a wait | 1.3, 3.9 µs | 1.2, 3.4 µs | 3.0, 8.5 µs | 2.7, 6.9 µs |
| Checks at `COMMIT` | 0.7, 1.8 µs | 0.6, 1.6 µs | 1.0, 2.5 µs | 0.9, 1.8 µs |
| Submitting | 1.1, 5.3 µs | 0.9, 4.6 µs | 1.1, 9.1 µs | 0.9, 7.1 µs |
| The main loop's messages and batches | 2.4, 24.9 µs | 2.2, 22.8 µs | 5.8, 54.4 µs | 4.9, 42.7 µs |
| All | 9.0, 44 µs | 6.1, 35 µs | 28.6, 105 µs | 14.3, 70 µs |

So the main loop now has two thirds of the holding time. It would remain one thread's work without the lock; the
gain is that SQL threads stop polling meanwhile. Batches were small in these runs, and its cost is mostly per batch.

## Steps

Each can land alone, and deletes what it replaces.

### 1. Reads without the lock (built)

Superseded versions have a mutex of their own, a view searches its pending commits under the page's latch, and a pin
is released under that latch. A read shows a just-committed version only once the commit is published, or the
session's next snapshot could lack it.

### 2. Begin and wake without the lock

- `ReadState` gets the pending commits (S8), as a list of immutable chunks that ends at the published change count.
  A view then holds one reference instead of copying up to 256, and `PendingCommits` becomes part of `UndecidedPages`.
- A `sync_logs` round is requested by an atomic flag, and its completion is part of `ReadState`. Each SQL thread has one list
  of waiting fibers, and gets one wake-up per round.
- A transaction with a turn keeps using the lock until step 4.

### 3. One way to write

One-shot transactions write to `RowBuffer`, and `RowPlacer` is the only code that makes redo for short transactions.
`Rebaser` is then a repeated placement, `DeferredWrites` is the buffer, and `UsedKeys` is derived from the read log. `PageTransaction`
loses its `Transaction` interface, and remains beneath the buffer for bulk work.

- The body must still read undecided leaves: one counter commits 23 times as often with chains as without.
- Its placement must inherit the body's predecessors, snapshot and catalog. Buffered one-shot transactions lost data
  once when those diverged.
- Each write would search its tree twice, and searches and edits are 28% of a simple commit. So a buffered write must keep
  its leaf and version, and the placement must skip the search while that is the newest.

It was not built together with W16, because row stamps were replacing the same code.

### 4. Messages in place of the lock

The main loop owns `CommitPipeline` and `ContentionScheduler`. Each SQL thread has one bounded ring in each direction.
A connection has at most one request in flight, so a full ring only suspends its fiber.

| Message | Fields | Reply |
|---|---|---|
| `Submit` | `WriteSet` with keyed redo and encoded records, `UsedKeys`, ticket | `Committed`; `Aborted` with the reason; `Blocked` with the pages; `Stale` |
| `RequestTurn`, `ReleaseTurn` | Pages, priority, kind | `Granted`, `TimedOut` |
| `Await` | Predecessors | Whether they committed as they were read (W6) |
| `LoadPages` | Pages, snapshot | The versions, or an error |
| `Interrupt` | Attempt | That of its `Submit` |
| `Hint` | A missing separator, an underfull leaf, a conflict | None, and dropped if the ring is full |

The loop drains the rings, handles the network's messages and the tick, publishes one `ReadState`, and then sends the replies and
frames. Tests call that step directly, as `commit_pipeline_test.cc` already does. With one thread, a send is a call.

The hard part is that **a queued request is often overtaken**: 47% were when fibers queued for the lock. Two measures:

- W16's comparison replaces W1's. If the used keys are the same in the newest version, the committer applies the
  keyed redo there. That is `ChainRepair::rebuild_image` before the first vote, and it makes W13 a case of W16.
- After `Stale`, a page is assigned to one SQL thread for a batch. That thread executes its waiting transactions one after
  another on its own unsubmitted images, and submits the chain in one message. This replaces executing under the lock.

Page ids come from a block per thread. The checks that an interactive transaction makes against the newest version (W11)
become part of `Submit`, as leaves that must be unchanged.

### 5. Page workers, only if the loop saturates

Applying other writers' redo, and freeing old images, move to workers that own the shards of the page table. A
snapshot is published when all have finished its entries. W7 stays on the loop, and needs only an entry's page ids.

## What must hold

| Check | Limit |
|---|---|
| Freight, one hot row and a bulk load, after each step | Within 10% |
| The simulator delays each ring by a random time | In place of `allow_preemption` |
| `make test-threads` | The simulator cannot pause the loop halfway through an entry |
