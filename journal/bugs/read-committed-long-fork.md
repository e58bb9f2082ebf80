# Two readers see two commits in opposite orders

## Found by

An independent model tester, script `read_committed_readers_see_opposite_orders.py`.

## Symptom

Two `READ COMMITTED` queries on different writers returned (a + 1, b) and (a, b + 1), also in strong mode. PostgreSQL allows no such pair. The guarantees name
that exception only for the default level.

## Cause

A snapshot is a vector of log positions. Two concurrent commits in different logs have no common order, and each writer applies its own first.

## Fix

Open, and nothing was built. Comparing each query's reads with a later sync point would order them, but a scan of a busy table would never pass. Writers could
instead agree on a chain of snapshots (lattice agreement, with the log replicas as acceptors). That takes further round trips for each query, and snapshots at
the agreed positions instead of the newest ones.

## Cost

None yet.

## Test

That script is an expected failure.
