# `FOR SHARE` commits inside an open `FOR UPDATE`, against the order of the clock (open)

## Found by

An independent model tester, report `billing-record`.

## Symptom

A price change locks a tariff `FOR UPDATE`, and stores `clock_timestamp()` and a value of a `CACHE 1` sequence.
A charge then locks the tariff `FOR SHARE`, and stores the old price with a later time and value. Both commit.
In the tester's load, 27 of 657 charges were mispriced, and none of 10,231 in PostgreSQL 15.

## Cause

A plain `FOR SHARE` only validates its leaf, so the later commit of the exclusive holder cannot notice it
([the fix for named locks](new-shared-lock-commits-first.md)). The clock and `CACHE 1` make the order visible, but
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

Not tried: a marker outside the leaf, like `locate_duplicate_marker`, that such shared holders change and only
exclusive holders validate.

## Test

`tests/known_issues/shared_lock_passes_open_update.py` is an expected failure.
