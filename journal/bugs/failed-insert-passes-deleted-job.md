# An INSERT that fails with 23505 does not protect a worker's search

## Found by

An independent model tester, report `job-lock-fixes`.

## Symptom

A `READ COMMITTED` worker deletes a unique key and searches with `SKIP LOCKED`. A producer commits a job, inserts that
key in another transaction, and gets `23505`. The worker commits without the job. In PostgreSQL, the producer waits and
inserts the key. `ON CONFLICT DO NOTHING`, or a savepoint, fails the worker as expected if the producer commits.

## Cause

The markers of a key conflict are writes of the producer's transaction. A failed or rolled-back one commits none.

## Failed attempt

After `23505`, the runner of a one-shot transaction committed both markers in a separate transaction, which validated
the duplicate row, and executed the statement again if necessary. The test passed.

But the marker of an index is permanent. After one failed `INSERT`, each transaction that deletes any unclaimed row of
that table [loses to every new job](../../tests/known_issues/new_job_fails_protected_search.py) in its searched range. Beside
a steady producer, 11 of 20 such transactions got `40001`, and none did without the change. Unique violations are
ordinary in most tables, so the change was not kept.

A fix needs a marker for each key instead. An unclaimed deletion holds no named lock, so each unique violation would
then cost a commit, also in a transaction block.

## Fix

The commit no longer predicts whom PostgreSQL would have blocked. It validates every `READ COMMITTED` search that
follows a statement which wrote or locked a row. That also closes an `UPDATE` against `DO NOTHING`, a child that is
inserted and deleted again, and a large producer's duplicate. One-shot transactions had no check at all, and now
validate the leaves of such searches. The rival check and its three kinds of marker are deleted.

## Cost

A new matching job fails such a worker even if its producer needed none of the worker's locks. With only this rule,
a worker on four pooled connections never committed, because a retry's reservation belonged to one connection.
`LostSearches` now keeps it for the writer, by the fingerprint of the searching statement. The first statement of the
transaction would be a worse key: many applications start every transaction with the same one. A lost search also
reserves all its leaves at once. The three starvation scripts commit their third attempt.

## Test

`tests/regressions/failed_insert_passes_deleted_job.py` and `SkipLockedTest.SearchAfterALockOrWrite*`. The cost is
`tests/known_issues/new_job_fails_protected_search.py`.
