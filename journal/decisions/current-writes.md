# Writes on current data, and READ COMMITTED

## Problem

A write ran on the same lagging snapshot as a read. The vote round checked only the pages that it
wrote, so an `UPDATE` that matched nothing checked nothing. Behind a connection pool, 1 to 15% of the
updates that directly followed an insert through another writer returned `UPDATE 0`.

Separately, `READ COMMITTED` was "raised" to snapshot isolation, which is not stronger: code that
locks an invoice and then sums its lines expects to see what the previous lock holder wrote.

## Options for current data

| Option | Cost for the common commit | Other cost |
|---|---|---|
| A. `sync_logs` before every write | One round trip | None. It never fails |
| B. `sync_logs` beside the vote round; the attempt waits for it | None in theory, but the round completes only when the entries that it found are chosen and applied, about 1.5 round trips. The whole chain behind the attempt waits too | A round per batch |
| C. Read votes on the leaves that were read but not written | One small record per such leaf | Checks "unchanged until the vote", which is more than "unchanged until arrival" |

We use C, and fall back on A or B where C would fail:

- A one-shot transaction that loses such a vote, writes nothing or fails synchronizes, and runs again
  if a leaf has changed. A page that lost is not voted on for up to a second, because each loss also
  aborts the transactions chained behind it.
- An interactive transaction cannot run again, and C alone would turn snapshot isolation into
  `SERIALIZABLE`. So it requests a round with its first query (B), and the writer keeps the snapshot at
  which that round completes. At the commit, reads are compared with that snapshot by key. If the round
  is still open, as with a nearby client and distant zones, the leaves are voted on (C).
- The round cannot tell a commit that was acknowledged before the query from one that was only
  appended. A row that other writers change 200 times a second would fail nearly half of its readers.
  So each such failure makes the writer's next 2,000 blocks use A.
- A transaction that has read 256 leaves waits for its round and moves to that snapshot. Otherwise
  `INSERT ... SELECT` from a busy table could never commit.

**Rejected:** moving every transaction to the newer snapshot when the round completes. It would avoid
most failures, but on a stalled writer a `REPEATABLE READ` transaction could then see a commit that
began after its first query had returned.

**A bug on the way:** after a lost confirmation, the check returned early because the transaction "had
no pages": they had moved into the first attempt. A script found it at once, and 4 of 1,500 seeds did;
the 200 seeds of the quick test did not.

## Options for READ COMMITTED

1. **`FOR SHARE` writes its page,** so that overlapping lock holders always conflict. Readers of one row
   would then conflict with each other, and foreign key checks, which also lock in PostgreSQL, would too.
2. **Validate every read, by page.** Correct, but two transactions with no row in common fail whenever
   their rows share a leaf.
3. **Validate by key.** The leaves are voted on as in 2. If one has changed, the logged keys and ranges
   are compared, and the writes are placed on the newer pages (journal/decisions/row-placement.md).

We use 3, from the second statement on: PostgreSQL takes the first statement's snapshot before it waits
for any lock. That exception keeps TPC-C's read of the warehouse tax, and a single
`INSERT ... SELECT`, from failing.

Before its first write, a `READ COMMITTED` block takes a new snapshot for each statement and
synchronizes first. Confirming those reads later would save the round trip, but would let a read-only
transaction fail.
