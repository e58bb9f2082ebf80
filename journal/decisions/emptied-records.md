# A lost vote should abort only true dependents

Status: modelled, not built.

## Problem

An attempt wins or loses as a whole, and redo addresses entries by position. So a loss on any page aborts every
later attempt on each page of the loser. All of a writer's inserts share the last leaf of an index on time, and a
loss there costs 3 to 12 other attempts ([cascades](cascades.md)).

## Options

| Option | Cost to a successor | Verdict |
|---|---|---|
| Place or execute the successors again, as today | Another vote round, in which it can lose again | Attempts per commit grow with the round trip: 2.0 with 2,000 clients and zones 3 ms apart |
| One attempt per batch | Any loss aborts the batch | Rejected: with 5% losses, a batch of 32 wins 19% of the time |
| Rebuild the survivors' redo on the versions whose votes are held | None | Rejected: the committed bytes would not be those that four replicas accepted |
| Vote on shared pages first, and on the writer's own leaves afterwards | None, but a third round for every transaction that writes a shared page | Not modelled. It needs no new format, so it is the fallback |
| **Commit the loser's records as empty versions on the pages that it won** | None | Chosen |

## Rules

Replicas answer for each record, and redo addresses entries by key. Each name below is a rule of
[the model](../../model/emptied_records.pml), which finds a violation when that rule alone is removed.

| Rule | | Without it |
|---|---|---|
| `EMPTY_QUORUM` | An emptied record needs four acceptances | Two commits on one version |
| `EMPTY_KEEPS_VOTE` | An abort notice names records. It releases only those that are dropped, and the low-water mark stays below the attempt until the others are appended | The same |
| `CHAIN` | A record that loses is dropped, with every later record of its writer on that page | The same, because V1 accepts a future base |
| `ORDER` | A record is appended after or with the earlier ones on its page | A version without its base |
| `EMPTY_W4` | An emptied record waits for its writer's earlier validated reads of the page | A rival overwrites the read at the next version, where no read vote is |
| `NOTICE` | A commit notice lists the emptied records. The entry has no redo for them, so a replica that loses the notice needs no rule | A replica applies the aborted redo that it holds |
| `KEY`, `ERASED_KEY` | A transaction depends on the undecided authors of each key that it uses, also of its absence | A dirty read |
| `SPACE` | An insertion must fit if every undecided insertion commits and nothing frees space. Otherwise it depends on those that free space | Redo that does not fit |
| `NEW_PAGE` | The first version of a page is never emptied. Whoever reads or writes the page depends on its author | A stale read |
| `MOVED_KEY`, `MOVED_ERASURE` | A split depends on the undecided authors of the whole range that it moves, erased keys included | An aborted value in the new page; a committed row lost |
| `W9_PAGE` | A speculation is confirmed by the page, not by its author and version | A dirty read |

The first list of conditions had only the users of the loser's splits and space. Writing the model added the opposite
direction, a split after the loser, and `EMPTY_W4`.

The successor of a lost split survives if it stays in the left page and fits without the split.

## What the model lacks

It has one record per attempt, entries of one size, no range reads, merges, epochs or restarts, and a quorum as one
step. An update that grows its value must count as an insertion for `SPACE`.

## Consequences for the code

- Empty redo means "every entry was used" today (`mark_all_entries_used`), so an emptied record needs its own operation.
  Otherwise it would fail the open transactions on a table leaf.
- A split must truncate by key. `TruncatePage` keeps a count of entries.
- `PatchValue` depends on the previous value, which `KEY` covers.
- The writer's undecided images after the loser contain its changes, so it must rebuild them from their redo. An execution
  that has read one needs its list of keys, or must start again (W12).
- Keys make `EraseEntry` and `PatchValue` larger. A page whose chain is empty can keep positional redo.
