# `READ COMMITTED` queue workers that update one counter stall

## Found by

An independent model tester, report `lock-fixes`.

## Symptom

Eight workers made 19 commits in 8 s, and 29 at commit `9e4685c`. A `SKIP LOCKED` took up to 1.8 s.

## Cause

A priority inversion. A retry had the turn on the counter's page. Its `SKIP LOCKED` requested the row's lock in
an independent transaction, which validates the job's leaf and had the youngest priority. That request queued
behind other retries, which claimed the leaf while they waited for the counter. So the turn expired, and the
longer execution lengthened the next turn.

## Fix

While a transaction has reserved pages, its session's independent transactions have its priority. Eight workers
on two writers then made 414 to 455 commits in 5 s instead of 42, on a busy machine. The longest transaction took
0.16 s instead of 2.4 s.

## Cost

None.

## Test

`BlockedRetryTest.NestedTransactionPassesTheWaitersOfItsParent`,
`tests/known_issues/queue_workers_stall_on_shared_counter.py`

On an overloaded machine, 1 of 6 runs still had a wait of 1.2 s. The script is therefore an expected failure.

A later attempt did not reproduce that wait. In 12 s, the longest was 0.14 s, and 0.30 s on one core that four busy loops
shared. During the latter, other workers kept committing, so it was a wait behind their turns. The script's limit also
counts a stall of the machine. No deterministic replacement was written.
