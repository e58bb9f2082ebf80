# A storage node that no writer reaches is `up`, although it is in no vote quorum

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: a storage node reaches its peers but no writer. It is `up` although it votes for nobody, so stopping
another zone stops all commits.

## Cause

Readiness needs only `sync_logs` replies of storage peers, and votes are never relayed.

## Fix

A node that has received a writer's heartbeats for 1.5 s only through a relay is `recovering`, and names that
writer, until the link works or the writer is gone.

## Cost

A rolling restart waits at such a node.

## Test

`tests/regressions/storage_node_without_writer_links_is_up.py`.
