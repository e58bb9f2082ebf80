# DATA-6: A lagging writer commits into a dropped tree

## Found by

An independent model tester, reports `transactions` and `schema`.

## Symptom

An acknowledged insert beside a copy and `TRUNCATE` was in neither table, also at `SERIALIZABLE`.

## Cause

C1 acts only once a writer has applied the change. Until then it wins votes on the unchanged leaves of
the dropped tree.

## Fix

A transaction that drops a committed tree first publishes a schema proposal that lists the table, and
waits for every writer (C2). While it is listed, each commit that used the table validates an empty
guard page, which the dropping transaction writes. So a use of the old tree commits before the drop or
not at all.

A guard that every commit validates also passed the scripts. It was rejected, because it puts one
segment into every commit, and fails every large transaction at any drop.

## Cost

Dropping a table or index, truncating and rewriting take two more commits, each of which waits for every
writer. Other commits validate one more page only during that time. Unmeasured.

## Test

`DroppedTreeTest.InsertSurvivesCopyAndTruncate`,
`DroppedTreeTest.InsertThatFollowsOneIntoATruncatedTableSurvives`.
