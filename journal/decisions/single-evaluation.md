# A claim is evaluated once for each driving row

## Problem

A locking clause skipped the rows that its statement had changed, as in PostgreSQL. Each restart of a subquery with `LIMIT` thus
returned further rows, and the join order decided the result. After five planner special cases, a `DELETE` with `LIMIT 1` still
removed 300 rows instead of 3, a `UNION` of two claims removed 4 instead of 2, and five known-issue scripts failed.

## Options

| Option | Result |
|---|---|
| Restrict the join order further | Each [earlier restriction](../bugs/lateral-claim-exceeds-limit.md) missed a variant, and two [took 100 locks for 2 rows](../bugs/exists-does-not-narrow-nested-lateral.md) |
| Read the whole input before the first change, or ignore all changes | [A deletion of duplicates removes 9 rows instead of 6](../bugs/locking-self-join-skips-rows.md), and two workers get one job |
| `0A000` whenever a lock meets a changed row | Safe, but refuses the five known-issue scripts, and leaves `LATERAL (... random() ...)` wrong |
| Store a claim's rows by its parameter values | Not built: two workers of one queue would silently get one job, and equal rows one random value |
| Store them by the identity of the driving rows, and otherwise `0A000` | Chosen |

## Decision

A pass before the optimizer puts a `Memoize` on each claim and each volatile lateral item. Its keys are the stored keys or row numbers
of the `FROM` items that the subquery refers to, so every join order gives the same rows. A locking clause that is no claim needs no
stored rows: it ignores the changes after its first row, which lets join conditions still narrow its locks.

The executor is the safeguard. A lock skips no row that the query on whose behalf it runs has changed, so a shape that the pass misses gets `0A000`.
The first version asked instead whether every `Modify` had reached its end. That refused to finish a job in `WITH` and claim the next,
because a reader takes the last row of a `WITH` query without reaching its end.

`volatile_inputs.cc` is deleted. The rule that later items are joined after a volatile lateral one stays, but only keeps a claim from
scanning its target table.

## What the generator found

`RandomClaimTest` found two wrong results in the first version:

- `EXISTS (SELECT FROM view ... FOR UPDATE)` became a hashed semijoin, because the lock is inside the view. It deleted every duplicate.
- A filtering scan stored its key after its conditions, so a claim in a condition saw the previous row's identity. One statement in
  6,480 showed it, and `EXPLAIN ANALYZE` hid it. The first guess, a row lock left by a rollback, was wrong.

All planner settings of PostgreSQL 15 can agree on a plan that exceeds the `LIMIT` or misses a looked-up row. For such shapes the test
also accepts the result of the statement without its locking clauses.

## Cost

- Three statements that worked are refused: the regressions `claim_with_locking_guard_repeats_job`, `locking_self_join_bypasses_guard`
  and `locking_semijoin_deletes_last_duplicate`. Which rows they changed depended on the scan order.
- Whether overlapping evaluations are refused depends on the plan. One that runs them all before the first change gives them the same rows.
- A claim locks all rows up to its `LIMIT`, even if its consumer needs fewer.
- The keys of a `Memoize` stay in memory. A volatile lateral item has none if the join cannot repeat its driving rows.
