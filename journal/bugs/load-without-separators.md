# HANG-3: After a load, a search walks every new leaf

## Found by

Independent model testers, with the scripts below.

## Symptom

After a load of 750 MB, an insert on another writer took 25 s, also after a crash of the loading writer. A query of the
table's size kept the whole load in memory.

## Cause

The commit published a chain of 100,000 leaves, and left all their separators to a queue in memory. The size estimate kept each leaf
that it reached by a right link, or, in a sample, ignored those leaves.

## Fix

A transaction that has spilled and has 1,024 splits adds a sample of its separators to its attempt: at most every 32nd, and 256 KiB. They are
written at a new snapshot. If the attempt loses on one of those inner pages, it is submitted again without them.

The transaction now exists until its attempt is decided. Otherwise its spilled pages could be freed (F1) before either submission.

The estimate counts leaves instead of keeping them, and follows each sampled child up to the next separator.

Posting at the transaction's own snapshot was rejected: any split below the same parent during the load would abort it.

## Cost

The inserts of the script take 0.01 s. A load that loses on an inner page leaves the whole chain, as before. A size query
inside the loading transaction still reads every new leaf: 5 s for 400 MB.

## Test

In `tests/regressions`: `insert_after_load_walks_every_new_leaf.py` and `size_of_loaded_table_holds_all_new_pages.py`. `SeparatorSampleTest`.
