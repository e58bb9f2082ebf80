# ADMIN-32: Disks of removed nodes revive an old membership (open)

## Found by

An independent model tester, report `operations`.

## Symptom

Images of three removed nodes and three empty nodes, all with the old cluster file, serve old data.

## Cause

No disk, file or running process among them is newer than the images.

## Fix

None is possible without giving up a promise. Every input of these six processes equals that of a cluster
which stopped when the images were taken and then lost three disks. That cluster must restart (R4), so this
one does too. Requiring four intact disks was tried. Three tests of restarts within the fault limit then fail, such as
`RestartTest.DamageInTheLastFramesOfThreeWalsLosesNothing`, and four images would still revive the membership. Only a
witness outside the cluster could tell them apart.

The part that has evidence is handled: a node with the current cluster file or `generations` refuses the
removed nodes, and commands now refuse an old file (ADMIN-19).

A second reader checked the argument, and found no gap. The images predate the removal, so nothing that `remove-node` writes is on
them. An age limit on disks would refuse a cluster that was merely stopped for as long, and would make safety depend on clocks. The same
argument covers an undeclared rollback: three copies beside three discarded disks are exactly three rolled-back replicas, which must
catch up (`tests/known_issues/undeclared_rollback_revives_discarded_commit.py`).

## Cost

None.

## Test

`tests/known_issues/removed_nodes_revive_old_membership.py` is expected to fail.
