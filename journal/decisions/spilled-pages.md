# Freeing spilled pages

## Problem

A large transaction commits its new pages ahead of itself. If it then aborted, was re-executed, rolled
back to a savepoint or lost its writer, nothing referred to those pages and nothing freed them. A
failed bulk load cost its full size in disk space, on six replicas, for ever.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Free the pages from the aborting transaction's memory | Misses a writer's death |
| Mark and sweep | Reads the whole volume, and must know every root |
| List the pages in a shared tree, and erase the list in the final commit | The commit of an hour-long load would conflict with every other load on the list's leaves |
| List the pages with a witness page that the final commit writes | One more commit per 16 MiB spilled |

The witness is a private page, so it adds no conflict. It is an ordinary buffered write, so a rollback
to a savepoint discards it together with the pages of that savepoint generation. The transaction that
frees pages validates the witness, which covers a final commit that is still undecided.

A transaction that outlives its epoch could now read its own pages after another writer had freed
them, and return wrong rows before its commit failed. Rule F2 closes that.

[The simulator's journal](simulator.md#pages-that-are-never-freed) has the faults of the first version.

## Ids of an earlier epoch

One seed in 48,000 freed a live table. A transaction allocated pages, and its writer lost the slot before
any entry recorded those ids. A second process used the same ids. The first then regained the slot, and
the transaction, still running, listed its pages for its first spill. It could not commit, so they were
freed. The listing now fails after a recovery (F2). Release 0.1.0 has the same code.

## One commit per entry

With spills of a few pages and slow links, freeing one entry of the list per commit managed 12 entries a
second, and one seed missed its 20 s to converge. A commit now takes entries until they list 256 pages.
