# DNS timeouts for dead hosts delay connections to healthy ones

## Found by

An independent model tester, report `platform`.

## Symptom

With two names that timed out, a restarted writer needed 10 to 20 s, and `cluster status` showed all
six storage nodes as down.

## Cause

One thread ran all blocking lookups in turn.

## Fix

Each lookup has its own detached thread. A peer has at most one lookup at a time. A larger pool was
rejected, because a zone can have more dead hosts than any fixed size.

## Cost

Up to 2 ms for each connection to a host name.

## Test

`tests/regressions/slow_lookup_blocks_other_connections.py`.
