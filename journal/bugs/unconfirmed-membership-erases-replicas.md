# A disk of another history could still impose its membership

## Found by

An independent model tester, report `history-fixes`.

## Symptom

If the other history had moved the data, every node adopted its membership, dropped its logs and erased its pages.
[The first fix](writer-forwards-foreign-membership.md) left five ways:

- The discarded history is longer and has a later epoch, so the last entries of its drained node conflict with nothing.
- With over six nodes, one that holds no used log adopts the membership, and passes it on as its own.
- A node that starts empty stores the membership from a writer, and sends it without the evidence after a restart.
- At an upgrade, the foreign `wal/` is of a drained node, so the only evidence comes from this cluster's `pages/`.
- The machines that the discarded history had added start again, and form a quorum.

That fix also caused two outages:

- Running writers adopted the refused membership and stopped.
- At an upgrade, a node that had missed a membership change and reached its peers only through a writer refused the
  forwarded notice, because E5 heard of one holder only.

## Cause

One notice sufficed to adopt a membership, unless it showed a conflict. The absence of a conflict does not show that
the notice continues the receiver's history, and the adoption is durable and destructive at once.

## Fix

Rule E6, in `MembershipVerifier`. A membership that takes away a replica's data needs two kinds of positive evidence:

- Nodes that have it show the receiver's last chosen epochs. Copies that have continued have an epoch that no disk
  of the discarded history has, however many of those start, and whoever forwards their notices.
- Three of the group's new replicas have it on non-empty disks. This protects copies that have not continued.

Consecutive versions take away no replica's data (M8), so storage nodes adopt ordinary changes as before. They must:
replicas that have not heard of a committed version can choose an epoch of which its holders can never learn.

A node that is asked for evidence asks a random replica in turn, so that one link suffices. A writer so also
forwards the notices of several sources, which E5 needs.

Rejected without code: a veto by three members that have never heard of the version. Three rolled-back disks and
two that lag are within the fault limit, and must follow the sixth.

## Cost

Protocol version 6. A node that has missed a whole move needs another round trip, and waits while fewer than three
of the new replicas are up with their disks. `force-restart` then reports different memberships, until that node is
emptied or excluded.

## Still open

- A writer or an empty node that starts has no history to compare, so it can adopt the membership and stop.
  `StartingWriterDoesNotAdoptIt` is an expected failure.
- The exclusions of the discarded history spread with the greeting, before any history is compared:
  `tests/known_issues/discarded_disk_excludes_nodes.py`.
- Of the upgrade outage, only the writer's forwarding has a test.

## Test

`DiscardedMembershipTest`, `ForeignMembershipTest` and `tests/regressions/discarded_disk_imposes_membership.py`.
