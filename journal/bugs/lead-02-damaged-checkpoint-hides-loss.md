# LEAD-2: A witness with a damaged checkpoint let a rolled-back cluster start

## Found by

An independent model tester, report `recorded`.

## Symptom

Beyond the fault limit, the cluster served old data until the only witness had read its pages. If the logs had
grown past its entries by then, the loss was never reported.

## Cause

The node scanned the origins of its pages in the background, after its log replicas had restarted.

## Fix

It scans them first, at full speed. Its restart replies carry the last origins with the epoch of its last chosen
entry, which is a lower bound, so E1 refuses the restart. If its WAL has no such epoch, E2 halts the cluster at the
first `sync_logs` round.

A witness that is unreachable until the logs have passed its entries is still missed: origins have no epoch.

## Cost

A node with a damaged checkpoint joins no quorum until it has read all its pages, and a full restart waits for it.

## Test

`DamagedWitnessTest`. `PagesShowTheLossWhenTheCheckpointIsDamaged` expected a halt after the restart, and now
expects no restart. `PagesWithoutAWalHaltTheCluster` keeps the halt covered.
