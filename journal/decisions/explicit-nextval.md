# Only column defaults use an outdated sequence range

## Problem

Each session caches a range of a sequence that has no `CACHE`. PostgreSQL caches nothing there, so clients compute
new positions from a value: `setval(s, v + 9)`, or the start of a new sequence. With an outdated `v`, the sequence
went back behind other sessions' values. Earlier fixes listed the situations that need the newest value
([beside `setval`](../bugs/setval-of-cached-value.md), under an advisory lock,
[in a migration](../bugs/rotation-repeats-ids-outside-select.md)), and each list missed one.

## Options

| Design | Result |
|---|---|
| Default to `CACHE 1` | Closes everything, but each serial insert needs a second commit. Not built |
| Keep every cache, and refuse a suspicious `setval` | `CREATE SEQUENCE ... START v` with a literal is invisible, and correct programs get errors. Used only for `currval` of a default |
| **Every `nextval` outside a column default uses the newest range** | Chosen. The binder marks defaults, so views, `EXECUTE` arguments and cursors need no case of their own |
| One range for all sessions of a writer | Would replace commits by round trips only while one writer uses the sequence. `setval` could no longer detect a rival's value from the stored counter. Not built |

## Cost

Transactions per second, from single runs of 2 s with pgbench. Two writers, six storage nodes and the clients shared
three cores of a busy machine, so the figures are rough.

| Transaction | 1 client, before | After | 8 on one writer, before | After | 4 on each writer, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Serial insert | 571 | 743 | 3,454 | 3,410 | 2,487 | 2,471 |
| `SELECT nextval` | 41,160 | 4,656 | 50,911 | 4,384 | 91,952 | 2,522 |
| `BEGIN`, `SELECT nextval`, `INSERT`, `COMMIT`, as Hibernate with an allocation size of 1 | 392 | 417 | 1,382 | 732 | 1,364 | 561 |
| `INSERT ... VALUES (nextval(...))` | 484 | 473 | 2,936 | 1,327 | 2,614 | 676 |

An explicit `CACHE n` needs neither round trips nor a commit per value. These measures limit the cost without it:

- The writer's own state is checked first, so a contended call goes to its commit without a round trip before it.
- One round trip covers a whole query message or pipeline. Within it the range doubles: 1,000 values take 10 commits.
- Beside a rival, a range has only as many values as the last one used. Growing it as for defaults would waste up to
  255 values of an `integer` sequence at each call.

**Wrong guess:** that only `nextval` itself would be slower. The first version failed over half of the Hibernate
transactions with `40001`, and committed 187 and 112 per second. The keys of all sessions were now adjacent, and a table
without a default did not count as having generated keys. A key that the session has just received from `nextval` now counts.
None of those transactions fails any more; about 3% did before the rule.

## Values taken during a migration

PostgreSQL makes `nextval` wait for an open `ALTER SEQUENCE`. Here a client could take a value from the old counter, and insert
it after the restarted one had given it out again. Comparing the counter at the commit misses a client that holds the newest
range. Advancing the counter at the `ALTER` leaves a gap after a rollback. So the migration stores a marker, which a
foreign `nextval` erases (`replaced_counters.h`).

An independent model tester found two gaps in that. A column default erases no marker, and must not: the inserts that wait for a
frozen table would then fail every retry. A restart behind the old counter therefore conflicts with writes to its tables. And
`ALTER SEQUENCE` or `ALTER TABLE` followed by `setval(s, max(id))` keeps the counter, so the `setval` itself now looks for rivals.

## What the server cannot know

- A position that a client computes from `RETURNING id` looks like a deliberate reset.
- A `nextval` that overlaps the message with a migration's commit is ordered before that migration.

## Test

`OutdatedRangeTest`, `SequenceCacheTest`, `ReplacedSequenceTest`, and in `tests/regressions`
`rotation_repeats_id_saved_by_insert.py`, `setval_in_later_transaction_repeats_values.py` and `forward_setval_fails_after_nextval.py`.
