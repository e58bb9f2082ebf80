# A storage node that no writer reaches is `up`, although it is in no vote quorum (open)

## Found by

An independent model tester, report `node-fixes`.

## Symptom

Trigger: a storage node reaches its peers but no writer. It is `up` although it votes for nobody, so stopping
another zone stops all commits.

## Cause

Readiness needs only `sync_logs` replies of storage peers, and votes are never relayed. This comes from
reading the code.

## Fix

Not attempted.

## Test

`tests/known_issues/storage_node_without_writer_links_is_up.py`, an expected failure.
