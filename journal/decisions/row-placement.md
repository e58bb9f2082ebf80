# Buffering interactive transactions by row

## Problem

An interactive transaction edited private copies of table and index leaves, and failed if any of them
changed before its commit. Every insert into a table with a timestamp index writes the same last leaf,
so concurrent transactions on one writer failed each other although they shared no row. Splitting those
leaves did not help, and the pages that losers reserved failed further transactions.

## Where the writes wait

| Option | Result |
|---|---|
| 1. Keep the private leaves, log the writes by key too, and repeat them on newer pages after a conflict | Built first ("Confirm that writes saw current data, and validate reads by key"). Scans, savepoints and spilling need no change. But each transaction still reads the hot index leaf at its snapshot, which waits for the commits in progress on it, and nearly all do their page work twice |
| 2. A buffer by key that scans overlay; pages are touched only at the commit (chosen) | An entry of a non-unique index is written without any read. A transaction that outgrows the buffer moves to private leaves, so spilling is unchanged |
| 3. A change buffer that is merged in the background | Not built. It is a shared tree with the same append point, every index read must consult it, and unique indexes cannot use it |
| 4. An append point per connection | Not built. A range scan would merge 900 cursors instead of 16, and a status index has no append point at all |

The placement is a one-shot transaction, so chains, turns, speculation and retries serve it unchanged.

## Keeping one winner per table leaf

A version that differs does not say why. Comparing entries is not enough, because `FOR UPDATE` changes
the version and no entry. So a leaf counts as unwritten only if its entries are equal and exactly one
change of links explains each new version. Two splits in a row are therefore a conflict.

`FOR SHARE` was first compared by value. An existing test showed that it then no longer conflicted with
`FOR UPDATE`, so it uses the leaf rule too.

A row with a generated key never fails: the placement splits the leaf around it and inserts into the
new leaf, where the connection's later keys follow. The alternative, a split whenever a connection
reserves a range, would give every short-lived connection a leaf of its own.

## Queues that never emptied

The first measurement was no better than before. Counters of one of six writers, application mix with
replay, 300 clients in a closed loop, all nodes on one 8-core machine, one run of 8 s each:

| Change | Commits/s | Waits for a turn per commit | Aborted attempts per commit |
|---|--:|--:|--:|
| Row buffer | 6,130 | 1.05 | 0.33 |
| A transaction passes waiting one-shot transactions | 6,080 | 1.09 | 0.35 |
| Claims to validate share a turn; no claim after a loss to the own writer; 16 restarts instead of 3 before an exclusive turn | 7,485 | 0.12 | 0.10 |

**Wrong guess:** that the queue on a writer's own append point was the only one. Without replay, the
second row did raise the rate from 5,627 to 8,715/s. But the hottest page was one that nobody wrote: the
parent of a foreign key. One loser claimed all its pages, that claim rejected other writers' read
votes, they claimed it in turn, and all readers took turns from then on. The three changes of the last
row were not measured separately.

## The first second

A split by another writer left the new leaf uncached, and until its separator was posted a search
fetched up to 16 such leaves one after another. Writers now build a new sibling from the log entry if
they have used the page that it came from. One that they then do not use passes nothing on, so a writer
does not follow another's append point for ever. Fetches per commit in a run from empty event tables
fell from 0.34 to 0.12 with replay, at 5,000 and 4,200 commits/s.

## Fewer splits

Cascading aborts and losses to the own writer no longer request splits. Lost votes still divided whole
trees into eighths. Application mix with replay at scale 10, on 8 cores:

| Lost votes divide a tree | Splits requested in 6 s | Re-executions | Pages after 90 s, against a fresh load | Commits/s in those 90 s |
|---|--:|--:|--:|--:|
| Above 1 per 256 commits | 1,860 | 2,051 | 3.02 | 10,664 |
| Never | 379; 429 | 3,021; 3,146 | 1.75 | 9,605 |

The two long runs were on different machines. We chose a threshold between them, 1 per 16 commits, so
that only a small index that all writers share is divided. After ten minutes at 6,700 commits/s on the
same scale and cores, two later builds had 1.46 and 1.29 times the pages of a fresh load.

## Long one-shot transactions

A batched `INSERT` outlasts its time slice, so it cannot follow undecided attempts and needs exclusive
turns. After one conflict it now runs in the row buffer, and only its placement is atomic.

**Failed:** doing that at any size. The placement of a large `COPY` must yield too, so the work was done
twice and still took exclusive turns: loading went from 11 s to 37 and 74 s. The limit is now 16,384
operations.

## Bugs that tests found

- Page pins ended before the write set was validated, so a transaction larger than the cache was
  re-executed for ever. Random seeds found it.
- A transaction that inserted a key and erased it again placed nothing, so it cast no vote and missed
  another writer's insert. The promise check found it.
- A transaction on private pages failed on any lost vote, even to a read vote. It is now submitted again
  while its pages are unchanged.
- A loser's turn was twice its last duration, which included the time that it waited for the writes
  behind its own turn. From one client thread the wait doubled with each retry, to 25 s.
- A replay bypassed a schema change that was being committed. The SQL simulation found it.
