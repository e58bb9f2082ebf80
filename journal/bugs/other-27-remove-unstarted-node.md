# OTHER-27: A node that never started could not be removed

## Found by

An independent model tester, report `operations`.

## Symptom

"node 22 is not a storage member".

## Cause

`remove-node` always drained.

## Fix

A node that is down and no member needs no drain. A tester found that the first version trusted the
membership of one stale node, so a writer must now be up (`remove_node_trusts_stale_membership.py`).

## Cost

None.

## Test

`tests/regressions/remove_node_refuses_unstarted_node.py`.
