# Schema changes without locks

## Problem

Writers do not talk to each other before committing, so for a short time after a schema change some
of them still commit under the old schema. Ordinary commits must not pay for that.

## Scanning existing rows

**In the changing transaction, with exclusive reads.** Every old-schema write then conflicts with the
change. This is simple and transactional, but it writes every leaf. It is used for rewrites, and
for tables of up to 1,000 rows. `pgbench -i -s 5` spent 2.5 s adding its
primary keys (500,000 rows) this way.

**Online.** Commit the object as incomplete, wait for every writer, then process the rows in steps.
On 100,000 rows, with three writers committing about 1,200 random upsert-and-delete transactions a
second and a machine load average near 88, two index builds took 5.0 s and 6.7 s and a CHECK took
0.1 s. No client transaction failed, and both indexes agreed with the table.

A backfill step has to read exclusively; a validated read is not enough. A delete with an older
snapshot finds no index entry to erase, so it writes only the row's leaf. If the step had merely
validated that leaf and committed first, the delete would succeed and leave the entry behind.

## Inside a transaction

Migration tools put everything in one transaction, where the exclusive scan lost to any concurrent
write: Django's `AddField` failed 5 of 5 times on 20,000 rows at 200 updates a second.

| Option | Result |
|---|---|
| Commit, then build online | Not atomic: a duplicate or a crash leaves the migration recorded and its index missing |
| Stop writes to the table, as PostgreSQL does | A lock that must survive its writer, and a stall as long as the build |
| Commit hidden objects to the catalog first | The transaction has written the catalog's leaf and would conflict with them. After a crash they would refuse valid writes |
| Publish a proposal in a tree of its own, which violating writes veto | Chosen (`src/sql/ddl/schema_proposal.h`) |

The first veto was a write to the catalog header. A dead writer's proposal would then have failed every
later schema change for as long as traffic violated it. With one outcome key per proposal, only the
first violation writes. That key also tells the cleanup which of the two index trees to free; the
catalog cannot, because the index may have been dropped since.

Each index is built twice, because the transaction must be able to use it and cannot see a tree that is
newer than its snapshot. For the same reason it cannot add its own rows to the shared tree, so writing
the table falls back to the lock.

One run on 10 million rows, with two writers taking about 660 updates, inserts, deletes and key changes
a second and a load average between 25 and 60 on 32 cores. No write failed, and the tables verified:

| In one transaction | Seconds |
|---|---|
| Nullable foreign key column with its index | 25.9 |
| `CREATE INDEX` on the updated column | 33.9 |
| `ADD COLUMN ... CHECK` | 6.3 |
| `SET NOT NULL` | 3.1 |
| Foreign key on an existing column | 11.9 |
| Longer `varchar` | 0.5 |

A second run used Django's statements, on an idle machine of 8 cores, with 500 updates a second through
two writers. `AddField` took 15.8 s, `CREATE INDEX` 20.2, `ADD COLUMN ... CHECK` 2.9, `SET NOT NULL` 1.5
(2.7 after Django's `UPDATE` of the nulls) and the longer `varchar` 0.1. Again no update failed, and the
tables verified.

On 20,000 rows under eight contending interactive clients, 56 of 56 migrations committed.

## New foreign keys

Scanning the child is not enough. Between the commit of the constraint and the moment the last writer
applies it, one writer can insert a child while another, with the old schema, deletes the parent
without searching. This was found by reasoning, and these were the options:

| Option | Why not |
|---|---|
| Scan the parent exclusively too | `CREATE TABLE ... REFERENCES` would write all of a large parent |
| Document the window | It leaves an orphan |

Instead, child writes read the parent exclusively until a second, small commit marks the constraint as
propagated. If the writer dies before that, the constraint is slower but still correct.

## Views and new columns

A view is stored as SQL, so `SELECT *` would grow with its table. The first design exposed only the
view's original number of columns, and scanned the SQL for `DISTINCT`, set operations and natural joins
to refuse the rest. That refused `ADD COLUMN` under as plain a view as `SELECT * FROM a, b`. Now a view
records each table's next column id, and the binder hides newer columns.

## Sequence counters

Counters are written by independent transactions, which has two consequences. Their key cannot be the
sequence's object id, because a rollback gives that id to the next sequence, counter included. And
`DROP SEQUENCE` cannot erase the counter itself, because it would conflict with a `nextval` earlier in
its own transaction. The key is a unique id, and the erase follows the commit.

## Online validation missed rows

Validation read 16,384 rows per transaction. That is right for a `CHECK`, which every update
evaluates, but an update that changes only the primary key does not check a foreign key. An orphan
could so move behind the scan. A rewrite of the parent, or of either table between the last step and
the completion flag, was not noticed either.

| Option | Result |
|---|---|
| Check an unvalidated key whenever a row moves | PostgreSQL lets an orphan of a `NOT VALID` key move |
| Do so only in a stored state "being validated" | A new field in a released record, and a crash leaves the state behind |
| Read one snapshot | Chosen. It has the 30 minute limit of an index build |

The step that sets the flag compares the trees that were scanned with the current ones, and starts
again if they differ.

## Cleaning up after a failure

The drop of a failed index first cleared the session's interrupt. A timeout that expired afterwards
still ended it, and the client got `08007` without any fault, in one SQL seed of 6,000. The drop, and
the removal of a proposal, now use a runner that no interrupt reaches.

## Verifying tables

Looking up each row's entries costs a random read per row and index, and finds no extra entry. Sums
of hashes need no sort, but cannot name a row. The check sorts the expected entries of all indexes in
one pass and merges them with the stored ones, which also puts duplicates side by side. In a cluster
written by the first release, it reported a stale entry, a duplicate, a lost and a leaked overflow
value, and an orphan among 900,000 rows, in 0.46 s. The leak was not among the known faults.
