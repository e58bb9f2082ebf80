# A node without a used log spreads a discarded membership

## Found by

An independent model tester, report `replica-release-fixes`.

## Symptom

A disk of a discarded history, which had started a drain, ran for 3 s beside nine copies that had continued. All adopted its
membership and completed the drain. No data was lost.

## Cause

E4 compares only the logs that a node holds, and E6 needs no evidence for a membership that releases nothing. A node without a
used log so adopted it, and passed it on as its own.

## Fix

Partial. A node needs evidence if the sender's history conflicts with the last entry that the node has applied. That is impossible
within the fault limit, so it delays no ordinary change. The tester's case passes. Comparing only the last applied entries of the
two nodes did not fix it.

## Still open

One entry shows no conflict if the other history lacks its epoch and has no entry at its index. Requiring evidence for every log
that the node does not hold was rejected without code: after a full restart, two lagging nodes that each hold the other's missing
log would wait for each other.

## Test

`UnusedLogsTest`. `NodeRefusesAMembershipOfALongerHistory` is an expected failure.
