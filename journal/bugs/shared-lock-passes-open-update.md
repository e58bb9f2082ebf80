# `FOR SHARE` commits inside an open `FOR UPDATE`, against the order of the clock

## Found by

An independent model tester, report `billing-record`.

## Symptom

A price change locks a tariff `FOR UPDATE`, and stores `clock_timestamp()` and a value of a `CACHE 1` sequence.
A charge then locks the tariff `FOR SHARE`, and stores the old price with a later time and value. Both commit.
In the tester's load, 27 of 657 charges were mispriced, and none of 10,231 in PostgreSQL 15.

## Cause

A plain `FOR SHARE` only validates its leaf, so the later commit of the exclusive holder cannot notice it
([the fix for named locks](shared-lock-commits-first.md)). The clock and `CACHE 1` make the order visible, but
`enforce_leaf_conflicts` only turns off rebasing and replay.

## Failed attempt

A transaction that had called `enforce_leaf_conflicts` logged all its shared locks, as for named locks, in both
`RowTransaction` and `PageTransaction`. The test then passed. Measured on a busy machine with 2 writers and 8 clients
that lock one row `FOR SHARE` and call `clock_timestamp()`; the first four rows are runs of 4 s:

| | Without | With the attempt |
|---|---|---|
| Interactive holders: commits, `40001` | 1,886, 0 | 1,396 and 1,489, 0 |
| The same with `CACHE 1` instead of the clock | 1,316, 0 | 1,369 and 1,159, 0 |
| One-shot holders | 3,671, 0 | 3,471 and 3,135, 0 |
| Interactive holders beside an exclusive locker | 1,463, 114 | 870 and 854, 192 and 184 |
| That exclusive locker, open for 20 ms | Never lost | Lost about every second attempt, at most 3 in a row |
| One more shared holder, open for 0.5 s | Commits | Commits |
| The same, open for 8 s (6,857 other commits with the attempt) | Commits | `40001` |
| A shared holder that creates a table or inserts 70,000 rows, beside one other holder | Commits | `40001` |

The attempt was not kept, because shared holders then fail each other, which they never do in PostgreSQL.
A logged lock is a new version of the leaf. A large or schema-changing transaction conflicts by page, and a long one
probably outlasts the redo history from which `has_only_compatible_locks` proves that a version has only locks.

## Other options

These were rejected by reasoning, without a trial.

| Option | Objection |
|---|---|
| Convert the holder's locks to named locks before it reads the clock | Two commits for each row, also in tables that nobody locks shared. Every foreign key check would have to read the lock table, after a round trip |
| The holder validates the children of its rows | A scan of the whole child table without an index, and of millions of rows for a large parent |
| Replicas remember the read votes of committed attempts | Conflicts by page, and cannot tell a foreign key check from `FOR SHARE` |

## Fix

Guards (`src/txn/locks/lock_guards.h`, rule W14). The holder arms one before it reads the clock, a shared lock disarms it,
and the holder's commit validates it. Nobody releases a guard, so it needs no owner or epoch, and a row that only
exclusive holders use costs no further commit. Guards are outside the row's leaf, so shared holders never fail each other.

The rule depends only on the holder. A rule that also asked whether the shared holder had read the clock would miss
`DEFAULT now()`. A foreign key check pays a hash and one lookup in the page cache until a holder of its parent table has read
the clock, and one more validated page from then on.

One holder and six shared holders on three writers, 2.5 s per run, on a busy machine. The holder stays open for 10 ms. Ranges
are over `FOR SHARE` with `now()`, with `clock_timestamp()`, and a foreign key check:

| Holder | Mispriced charges before | After | Holder's commits before | After |
|---|---|---|---|---|
| Interactive | 449 to 736 | 0 | 80 to 89 | 33 to 46, at most two losses in a row |
| The same with a schema change | 229 to 1,084 | 0 | 69 to 96 | 35 to 41 |
| One-shot | 229 to 406 | 0 | 65 to 70 | 38 to 51 |

A one-shot holder first made only 2 to 16 commits, because its shared turn admitted the shared locks of its own writer. It now
gets an exclusive turn after a loss on a guard. That turn must claim the guard's leaf for writing, although the commit only
validates it. With a claim to validate, one-shot and schema-changing holders stalled, and made 1 to 6 commits instead of 29 to 41.
No test covers that, because their count of attempts hardly changes.

## Test

`tests/regressions/shared_lock_passes_open_update.py`, `LockOrderTest` and `LockGuardTest`.
