# Three directories that were salvaged in another cluster replaced the original's data

## Found by

Independent model testers.

## Symptom

The original cluster started without an operator, and had the other cluster's `DELETE`.

## Cause

A restarting node accepts a forced restart from three holders, because one of four participants may have lost its disk.
A restart did not say which cluster had made it.

## Fix

The upper half of a restart's id, which was zero, is a keyed hash of the cluster's secret. Three holders suffice only if
it is the node's own, or zero. The manual already requires another secret for such a cluster.

## Cost

After a change of the secret, a node that has missed a forced restart needs four holders or an active one. Restarts of
earlier releases are accepted as before.

## Test

`tests/regressions/three_salvaged_disks_impose_commits.py`
