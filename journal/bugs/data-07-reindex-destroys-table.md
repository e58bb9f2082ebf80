# DATA-7: `REINDEX` beside `ADD PRIMARY KEY USING INDEX` destroys the table

## Found by

An independent model tester, report `schema`.

## Symptom

Both statements succeeded, and the tree with all rows was dropped.

## Cause

The last step of an online rebuild found the index by its id, and exchanged its tree although it had
become the clustered one.

## Fix

The step exchanges trees only between secondary indexes, and only with a copy that is still incomplete.
The cleanup after a failed build no longer drops an index that another statement has completed.

## Cost

None.

## Test

`TableRemovalTest.OnlineReindexKeepsTheRowsOfANewPrimaryKey`.
