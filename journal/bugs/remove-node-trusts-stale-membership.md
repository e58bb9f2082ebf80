# `remove-node` skipped the drain of a member

## Found by

An independent model tester, report `backup-fixes`.

## Symptom

With only a stale node running, the command removed a node that held 16 replicas.

## Cause

A regression of the fix of [OTHER-27](other-27-remove-unstarted-node.md), in no release. It trusted the
membership of any node that answered.

## Fix

Skipping the drain needs a writer that is up.

## Cost

None.

## Test

`tests/regressions/remove_node_trusts_stale_membership.py`.
