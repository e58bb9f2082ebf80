# A large `DELETE` validated the last leaf of another shard

## Found by

An independent model tester, script `large_delete_validates_last_leaf_of_other_shard.py`.

## Symptom

A `DELETE` of old rows got `40001` from inserts on another writer.

## Cause

It validated the absence of each entry from its own, empty shard. That search ends on the last leaf of the previous shard.

## Fix

A buffering transaction validates only the entry that it erases. The parity of a key does not depend on which shard has it.

## Cost

One more search for each such entry.

## Test

`tests/regressions/large_delete_validates_last_leaf_of_other_shard.py`
