# A retry's reservation expired during its commit

## Found by

An independent model tester, report `ledger-record`.

## Symptom

A `DELETE` of 5,000 rows got `40001` in 20 attempts, if the table's indexes were larger than the cache.

## Cause

A turn lasts twice as long as the statements of the last attempt. The commit then fetched the index leaves, which
took much longer.

## Fix

An exclusive turn does not expire while its commit loads leaves or places rows. Adding the last commit's time
would not do: a loser fails before it places its rows.

## Cost

Other writes to those pages wait for that commit.

## Test

`BlockedRetryTest.TurnOutlastsThePageFetchesOfItsCommit`
