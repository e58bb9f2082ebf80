# The writes of one statement

## Problem

No part of a statement may see its writes, so they are queued when another part reads the table. Each
`INSERT`, `UPDATE` or `DELETE` had its own queue and its own list of keys, and asked whether a row was
already changed before computing the new one. Computing it can run a common table. One row was then
written twice from the same old version, which corrupted indexes and overflow values.

## Options

Writing at once and giving scans the statement's starting view, as PostgreSQL does, needs two versions
of each private page. It was not built. Instead all queues share one table of changed rows and written
arbiter keys. The test for a changed row is part of queueing the write, so nothing can run between the
two, and the queues are flushed in the order of their writes.

## Foreign keys

Checks used to ask "has any row this key?", after all cascades. That is consistent, but it accepted
statements that PostgreSQL refuses, and blamed a deleted row for an older orphan. Checks now belong to
a row version and run in the order of PostgreSQL's triggers. Its rule that an update checks all keys of
a row which the transaction has written is needed anyway, to follow a row with a pending check to a new
primary key. Written rows are kept as hashes, at most 65,536 apart from those with a pending check.

One difference is deliberate. In `UPDATE tree SET id = id + 100` on rows of the same transaction,
PostgreSQL fails if a child physically precedes its parent. In a heap that is rare, since parents are
inserted first. In primary key order it would be common, so those checks follow the update's actions.

`random_write_test.cc` runs 800 statements per seed on both databases. What it found:

| Seeds that differed | Cause |
|---|---|
| 378 of 400 | A later row's `21000` hid the `23505` of a queued write. The queues are now flushed after such an error too |
| 2 of 400 | The postponed checks were postponed past other parts of the statement |
| 1 of 70 | A parent was checked early if the statement did not change its table. A cascade from another table can |

Now none of 400 seeds differs. In `generated_schema_change_test.cc`, 2 of 200 did: a delete violated two
constraints, and the databases reported different ones. PostgreSQL recreates a
foreign key in a type change, which moves it to the end of the order. [Quorate now does too](../bugs/foreign-key-order-after-type-change.md).
