# The feed deletes a parent before an earlier transaction inserts its child

## Found by

An independent model tester, script `feed_deletes_parent_before_child_insert.py`.

## Symptom

A transaction inserted a child and moved or deleted it. Another writer then deleted the parent. In up to 12% of the rounds, the feed had the deletion first.

## Cause

Only the last write of each index key was placed, here the erasure of an absent key. The leaf stayed unchanged, so the parent's check did not depend on that commit.

## Fix

Such an erasure writes its leaf without a change, as that of a unique key already did.

## Cost

One more page in the attempt, if no other entry of the transaction is on that leaf.

## Test

`tests/regressions/feed_deletes_parent_before_child_insert.py`
