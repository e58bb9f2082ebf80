# An inserted unique key did not protect a later search

## Found by

An independent model tester, report `ledger-record`.

## Symptom

Two `READ COMMITTED` transactions inserted the same unique name, found no job with `SKIP LOCKED`, added one, and
deleted the name. Both committed.

## Cause

Only locks and changes of existing rows [protected a search](skip-locked-search-ignores-lock-rival.md). A key
that a rival had inserted and erased compared as unchanged.

## Fix

An insertion into a unique index protects later searches, unless the redo history shows that its leaf has only
received insertions. A placement or rebase now leaves a trace of a key that it has inserted and erased. Under
replay, any change of the leaf of an inserted primary key counts.

Protecting after every insertion was rejected: a steady producer would fail each worker that first logs its run.

## Cost

If that leaf was split or lost another entry, a new job in the searched range fails the commit.

## Test

`SkipLockedTest.InsertedUniqueKeyProtectsALaterSearch` and `tests/regressions/unique_key_does_not_protect_search.py`
