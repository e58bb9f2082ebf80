# A disk of another history can still impose its membership (open)

## Found by

An independent model tester, report `history-fixes`.

## Symptom

If the other history has moved the data, every node adopts its membership, drops its logs and erases its pages.
[The first fix](new-writer-forwards-foreign-membership.md) left four ways:

- The discarded history is longer and has a later epoch, so the last entries of its drained node conflict with nothing.
- With over six nodes, one that holds no used log adopts the membership, and passes it on as its own.
- A node that starts empty stores the membership from a writer, and sends it without the evidence after a restart.
- At an upgrade, the foreign `wal/` is of a drained node, so the only evidence comes from this cluster's `pages/`.

That fix also caused two outages. It stays, because the loss that it prevents is worse:

- Writers adopt the refused membership and stop. No status says `commits are lost`, as it did at `af8ddc8`.
- At an upgrade, a node that missed a membership change and reaches its peers only through a writer refuses the
  forwarded notice, because E5 hears of one holder only.

## Cause

One notice suffices to adopt a membership, unless it shows a conflict. The absence of a conflict does not show that
the notice continues the receiver's history, and the adoption is durable and destructive at once.

## Fix

None yet. More evidence in the notice will not end this. The invariant should be that a node stores a membership,
drops a log or erases a segment only once its own history has confirmed that membership. An untried design:

- A notice changes only the membership in memory, so a restart without the disk undoes it. Logs that it takes away
  are closed, but keep their WAL records.
- It is confirmed by the committed membership tree, or by four replicas of a group of the previous confirmed version,
  which an empty node can never stand in for. Only then does the node log it, and let `SegmentReclaimer` run.
- M5 needs the version on disk before a replica answers under it. The WAL therefore needs a provisional record, and
  a rule for returning from it. The membership model must check that rule first.
- A running writer ignores an unconfirmed notice, which ends the first outage. A writer that relays forwards the
  notice of each source, which ends the second.

## Test

`ForeignMembershipTest.LongerHistoryDoesNotImposeIt` and `WriterDoesNotAdoptIt` are expected failures. The other
cases have no test.
