# OTHER-27: A node that never started could not be removed

## Found by

An independent model tester, report `operations`.

## Symptom

"node 22 is not a storage member".

## Cause

`remove-node` always drained.

## Fix

A node that is down and no member needs no drain.

## Cost

None.

## Test

`tests/regressions/remove_node_refuses_unstarted_node.py`.
