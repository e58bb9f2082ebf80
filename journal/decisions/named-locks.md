# Named locks

Rails and Prisma take an advisory lock before they migrate, and job queues use `SKIP LOCKED` in an
interactive transaction. Both failed with `0A000`. There is no lock service, and writers may not message
each other before a commit, so a lock has to be committed data.

## The stored form

| Option | Outcome |
|---|---|
| One row per lock, for which waiters race | A session that releases and acquires again wins every time, because other writers learn of the release later. No writer can see who waits, so a deadlock needs a timeout |
| One value with the whole queue | An entry holds only about 50 requests |
| One row per request, ordered by a position in its key | Chosen. A request is granted when no earlier one conflicts. That needs no further commit, so a waiter only polls its writer's cache. `pg_locks` and the deadlock search read the same rows |

The first draft put a holder's second request directly before the first request that waits for it, as
PostgreSQL does. A release that is delayed by a fault can leave a granted request behind that point.
Now the request follows the last granted one, and its key alone decides whether it waits.

Every waiter on a cycle finds the deadlock. Only the greatest owner that holds a lock gives up, so they
need not agree on a victim.

## Fencing

The obvious check is a validated read of the lock's row in each commit of its holder. That makes the
holder's transactions conflict with every request on the same leaf. It is not needed: others erase a row
only after its epoch has ended, and a transaction commits only in the epoch in which it began. So a
commit compares the row's epoch with the writer's, and votes on no further page.

`quorate_simulator --locks` passed 3,000 seeds. In them, a lock was granted 19 times while its old holder
still ran, and each of those holders failed its next statement.

## Snapshots

In PostgreSQL's `REPEATABLE READ`, `SELECT pg_advisory_xact_lock(1)` takes the snapshot before it waits.
Applications do not notice, because their default is `READ COMMITTED`. Ours is not, so a transaction that
has used no table takes a new snapshot after the lock. A one-shot transaction keeps the lock and starts
over.

## Job queues

Locking the rows is the smaller part. Three other things would have failed nearly every worker:

- Its scan passes over rows that other workers are about to delete. That scan is not validated.
- Its snapshot can show a job that has been finished and unlocked. The transaction that takes the lock
  also validates the row.
- Adjacent jobs share a leaf, and of two transactions that write one page only one may commit. Splitting
  at the claim would need a new snapshot and a second execution. Instead the commit splits the leaf
  around the row, as it does for a generated key.

On two writers, with a load average of 55 on 32 cores, two alternating runs gave these jobs per second.
No transaction failed.

| Workers | Each request is a transaction | A row that a local session is requesting is refused at once |
|---|---|---|
| 8 | 242, 127 | 301, 780 |
| 32 | 246, 231 | 742, 1,801 |
| 128 | 192, 378 | 1,329, 2,517 |

In the first version, all idle workers waited for the commit that refused them one row, and then met again
on the next.

On the same machine, a lock and its release took 3.5 ms. 32 clients took 5,700 different locks per second.
One lock passed 400 times per second among 32 clients, and 370 times among 400.
