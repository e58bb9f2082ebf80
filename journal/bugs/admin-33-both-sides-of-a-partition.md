# ADMIN-33: `move-node` or `force-restart` on both sides of a partition gives two clusters (open)

## Found by

An independent model tester, report `operations`.

## Symptom

Both sides acknowledge commits.

## Cause

Each command accepts the operator's statement that the unreachable nodes are dead, and lets an empty disk
stand for one.

## Fix

None is possible without giving up a promise. A side with three replicas receives the same messages as after
the destruction of the other three, from which writes must resume. A side with two disks receives the same as
in a salvage. A rule that refuses one side therefore refuses a promised recovery. Requiring three non-empty
disks with `--without` was rejected: starting the excluded nodes empty on that side passes it.

| Attempt | Result |
|---|---|
| An empty replica restarts only with four active peers, so that a quorum records a moved node | Writes no longer resume after the loss of a zone and one node (DUR9): `LostNodeOutsideTheLostZoneRestoresEveryQuorum` fails |
| `force-restart` counts only non-empty replicas towards its four | No salvage (OPS8): `OneIntactDiskIsSalvaged` fails |
| A fixed zone breaks the tie. Not built | Each side of the script is what remains after the loss of a zone and one node, so each must recover |
| A further option that states the risk. Not built | Both commands already require one, and a split needs a false statement in it. A second would only break the documented commands |

Once the partition of `move-node` ends, both sides refuse reads. The damage is confined: the disks of two such clusters are never merged, also by a later `force-restart`
(ADMIN-5, ADMIN-6).

A second reader checked the argument, and found no gap. Any rule without a witness is a family of sets of survivors that may
continue, and it is safe only if every two of them intersect. DUR9 admits {a1, a2, b1} and {b2, c1, c2}, which are disjoint, so no
weights or tie-break can help. OPS8 admits any single disk. A lease does not help either: each side would have to renew it
without the other. The command's host is no witness, because each side has its own. Only a third party that both sides
must reach, such as the backup repository, could decide, and the design has no external coordinator.

## Cost

None.

## Test

`tests/known_issues/move_node_on_partitioned_node.py` and `force_restart_on_both_sides.py` are expected to
fail.
