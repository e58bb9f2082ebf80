# A salvaged table file brought back page versions that a forced restart had discarded

## Found by

An independent model tester, from reading the code.

## Symptom

After a page rollback, one damaged block, or a quarantined file that became readable again, restored the
discarded versions.

## Cause

A rollback overwrites histories, and the old values stay in older files until a compaction. A salvage merges
every readable value of a file back in as the newest.

## Fix

A rollback ends with a compaction of the whole store, and excludes the quarantined files from any later
salvage. It starts over if a file was salvaged meanwhile.

## Cost

A forced restart that discards page versions can rewrite the page store once.

## Test

`PageDatabaseTest.{Salvage,FileThatIsReadableAgain}AfterARollbackRestoresNoDiscardedVersion`.
