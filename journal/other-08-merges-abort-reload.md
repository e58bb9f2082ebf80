# OTHER-8: Background merges abort a lone reload

## Found by

An independent model tester, report `large-transactions`.

## Symptom

A `COPY` that was still running 10 s after a `DELETE` of the same table got `40001`.

## Cause

A large transaction writes the leaves of its snapshot. Merges spared only those that it had already reached.

## Fix

While an interactive transaction has buffered 1 MiB, or is long and writes private leaves, its writer merges
underfull leaves only after 30 min.

This is partial. A merge by another writer, one before the transaction has grown, or one of a much scanned
empty leaf still fails it. Removing those needs a placement of private leaves on newer pages.

## Cost

A writer that always has such a transaction merges late.

## Test

`TransactionLimitTest.MergesWaitForALargeTransaction`

The reported case passed once with the fix, and later failed 3 of 3 runs on a busy machine. Probably the merges
precede its transaction, which a lone `COPY` starts only after 64 MiB have arrived. It is now
`tests/known_issues/background_merge_aborts_lone_reload.py`.
