# Two readers see two commits in opposite orders

## Found by

An independent model tester, script `read_committed_readers_see_opposite_orders.py`.

## Symptom

Two `READ COMMITTED` queries on different writers returned (a + 1, b) and (a, b + 1), also in strong mode. PostgreSQL allows no such pair. The guarantees name
that exception only for the default level.

## Cause

A snapshot is a vector of log positions. Two concurrent commits in different logs have no common order, and each writer applies its own first.

## Fix

Open. One fix was built and undone: `confirm_result` compared the reads of each query with a sync point that it requested afterwards, and failed with `40001` if one had changed.
Unchanged reads are those of one instant of all logs, so they are ordered. It removed the forks, but a query of busy rows then almost never succeeded, which is worse.
Two readers ran for 6 s on two writers, with zones 1 ms apart, on a busy machine:

| Updating clients per writer | Before: queries, forks | With the comparison: queries, `40001`, forks |
|---|---|---|
| 1 | 2,523; 1,077 | 1,750; 1,320; 0 |
| 6 | 1,230; 543 | 1,155; 1,151; 0 |

These were not built:

| Design | Obstacle |
|---|---|
| Writers agree on a chain of snapshots, with the log replicas as acceptors (lattice agreement), or one writer supplies them all | A query then reads at positions that its writer never had as its applied state. The cache's old versions, the holds in storage and every comparison of reads assume such a state, and that a writer's snapshots form one chain |
| Acceptors admit only applied states that include the last admitted one | A busy writer's state always lacks the newest commits of another, so proposals starve as above |
| Order commits by their commit times | An entry gets its time before it is chosen, so a reader would wait for every writer, also a paused one |

## Cost

None yet.

## Test

That script is an expected failure.
