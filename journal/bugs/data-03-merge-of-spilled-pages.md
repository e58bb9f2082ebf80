# DATA-3: Background merges change the spilled pages of an open transaction

## Found by

An independent model tester, report `storage`.

## Symptom

A transaction that created, loaded and thinned out a table lost its own rows after 10 s. It then committed in
part, or ended its writer. A second tester showed the same on an index that the transaction had built.

## Cause

It reported the underfull leaves of its new tree. The root was spilled, so the merge could descend the tree
and change pages that the transaction took to be private.

## Fix

A transaction reports no leaf of a tree that it created. As a second line of defense, an attempt aborts if the
cache has a later version of one of its private pages.

## Cost

Those leaves stay underfull until a later delete, or until scans find them empty.

## Test

`PrivateStateTest.MergesDoNotChangeTheSpilledPagesOfANewTree`
