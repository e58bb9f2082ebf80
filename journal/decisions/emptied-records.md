# A lost vote should abort only true dependents

Status: built, as rule W16.

## Problem

An attempt wins or loses as a whole, and redo addressed entries by position. So a loss on any page aborted every
later attempt on each page of the loser. All of a writer's inserts share the last leaf of an index on time, and a
loss there cost 3 to 12 other attempts ([cascades](cascades.md)).

## Options

| Option | Cost to a successor | Verdict |
|---|---|---|
| Place or execute the successors again | Another vote round, in which it can lose again | The previous design. Attempts per commit grow with the round trip |
| One attempt per batch | Any loss aborts the batch | Rejected: with 5% losses, a batch of 32 wins 19% of the time |
| Rebuild the survivors' redo on the versions whose votes are held | None | Rejected: the committed bytes would not be those that four replicas accepted |
| Vote on shared pages first, and on the writer's own leaves afterwards | A third round for every transaction that writes a shared page | Not built |
| Replicas answer per record, and the loser's records commit as empty versions on the pages that it won | None | Modelled first (`320d22a4` has that model), not built. It needs partial abort notices, and commit notices that stop replicas from applying redo that they hold |
| **Abort the loser as before, and send a new no-op attempt for each version that a successor needs** | A wait of one vote round | Chosen. No message and no storage rule changes, and every committed byte has four acceptances of its own |

The first model also computed dependencies when an attempt is submitted, from a table of pending keys. The code
instead compares page images when a predecessor aborts: the successor's keys and ranges must have the same entries with
and without the loser. That is exact about space, needs no shared table, and costs a commit without a loss only the list of
its keys. It is possible because a successor cannot be logged before its predecessors anyway.

## Results

`quorate_simulated_bench`, which charges no CPU time: six writers, one seed, the third second of a new database. Attempts
include about 0.05 background transactions per commit for `application`, and 0.14 for `services`.

| Traffic | Variant | Attempts per commit | Of which cascaded aborts | No-op attempts besides | Commits/s | p99, ms |
|---|---|--:|--:|--:|--:|--:|
| `application` with replay, scale 10, 2,000 clients, 3 ms round trips | Before | 2.83 | 1.69 | | 108,657 | 124 |
| | No-op attempts | 1.36 | 0.20 | 0.19 | 124,570 | 54 |
| | They also repeat splits | 1.18 | 0.03 | 0.21 | 123,995 | 52 |
| `services` at 8,000/s, scale 5, 1.1 ms | Before | 1.49 | 0.18 | | 7,994 | 28 |
| | No-op attempts | 1.28 | 0.01 | 0.20 | 7,992 | 25 |

`tpcc`, `orm` and `queue` changed by at most 1.2%, and `hot-rows` fell by 5%.

**The first second got slower:** 38,031, 30,836 and 23,660 commits in the three variants of `application`. All writers
then share the few leaves of its new indexes. The guess, not verified, is that a cascade used to release those leaves early.

On 32 idle cores, with six writers, scale 10 and synced writes, in three alternating runs of 4 s, `bench check` passing:

| Traffic | Commit | Thousand commits/s | p99, ms | Attempts per committed attempt |
|---|---|---|---|---|
| `application` with one-shot hot classes, 900 clients, 1 ms | `320d22a4` | 32.1; 34.1; 32.8 | 121; 111; 110 | 1.39 to 1.42 |
| | `9836febd` | 34.9; 33.1; 34.3 | 105; 113; 107 | 1.06 |
| The same, offered 25,000/s including reads | `320d22a4` | 21.1; 21.0; 21.2 | 610; 442; 410 | 1.10 to 1.11 |
| | `9836febd` | 20.4; 20.2; 20.3 | 963; 1,163; 1,130 | 1.03 to 1.04 |
| `application` with replay, 2,000 clients, 3 ms | `320d22a4` | 30.8; 27.2; 30.7 | 165; 242; 187 | 1.75 to 1.82 |
| | `9836febd` | 31.3; 30.4; 29.0 | 200; 215; 224 | 1.13 |
| `freight` | `320d22a4` | 104.8; 98.5; 98.4 | 29; 31; 30 | 1.01 |
| | `9836febd` | 99.2; 94.1; 94.4 | 30; 31; 32 | 1.01 |
| `hot` | `320d22a4` | 34.2; 30.1; 29.1 | 32; 38; 38 | 1.01 to 1.03 |
| | `9836febd` | 34.0; 30.3; 29.2 | 32; 41; 44 | 1.00 to 1.03 |

**So cascades were not the limit of this machine,** and freight and the open loop lost 4%. The open loop has a median
of 10 ms and a backlog in both commits, which suggests one saturated writer. The loss is not attributed: other changes lie
between the commits, and the compiler profile was not recorded again. In a profile, W16's own functions take 0.5% of a
writer's time.

## Rules

[The model](../../model/emptied_records.pml) finds a violation when any one of these is removed.

| Rule | | Without it |
|---|---|---|
| `EMPTY_QUORUM`, `EMPTY_VOTES_AGAIN` | A no-op attempt needs four acceptances. The loser's do not count, because its abort notice released them | Two commits on one version |
| `CHAIN` | A record that loses is dropped, with every later record of its writer on that page | The same, because V1 accepts a future base |
| `ORDER` | A record is appended after or with the earlier ones on its page. So an entry's sequences no longer ascend | A version without its base |
| `EMPTY_W4` | A no-op attempt waits for its writer's earlier validated reads of the page | A rival overwrites the read at the next version, where no read vote is |
| `KEY`, `ERASED_KEY` | Each key that a successor used must have the same entry, or still have none | A dirty read |
| `SPACE` | Its redo must fit the rebuilt page | Redo that does not apply |
| `NEW_PAGE` | Whoever uses a new page waits for the split, and aborts if that is dropped | A stale read |
| `MOVED_KEY`, `MOVED_ERASURE` | A split depends on the whole range that it moves, erased keys included | An aborted value in the new page; a committed row lost |
| `SPLIT_CONTENTS` | A repeated split takes the new page's entries from the rebuilt leaf | The same |
| `W9_PAGE` | A speculation is confirmed by the page, not by its author and version | A dirty read |

The model has one record per attempt, entries of one size, no range reads, merges, epochs or restarts, and a quorum as one
step. These rules came from reading the code instead. Each has a scripted test and a mutation.

| Rule | Without it |
|---|---|
| A result that read a kept attempt before its rebuild is discarded (W6) | A read-only transaction sees the loser's change through a predecessor that commits |
| A read that names no key depends on its whole page | Checks that search the view directly would be missed |
| A speculative read gets the version number before the aborted ones (W9) | The rival commits the loser's number, and the reader has seen half of its attempt |
| Snapshots that included the loser include its repeated split (S8) | They see a successor on its other pages, but not in the new one |
| The split of a transaction that has spilled is not repeated | Its new page may be freed (F1) |
| Nor is that of a leaf which a rival has overwritten | The vote request would carry a snapshot above its base version, on which V3 relies |

## Wrong guesses

- **Splits were expected to be a detail.** A leaf splits once in some hundred inserts, but with chains that long, the
  successors on new pages were six in seven of the remaining cascades.
- **Fewer aborts were expected to give more commits in proportion.** Without a CPU cost, an abort costs little more
  than the wait that replaces it. Repeating splits saves work, and no time.

## What remains

- A successor still waits for the votes of its predecessors, and then for those of the no-op attempt. In the first
  run above, each commit was kept 2.4 times, and its images were rebuilt each time. Verdicts per record would remove the second wait.
- A validation of an aborted version is aborted, unless a write has needed that version. A no-op version alone
  would fail the open transactions on a table leaf.
- An attempt below a fence (V6) is not kept, because the restarted replica would not vote on its no-op attempt.
