# A large update never commits, although nobody writes its pages

## Found by

An independent model tester, script `large_update_loses_on_unchanged_page.py`.

## Symptom

On a table larger than the cache, beside short updates of other leaves, every attempt got `40001 ... on an unknown writer`.

## Cause

The scan fetched some leaves for itself alone. The cache had no version of them, so their pins failed, which was ignored.
W1 takes an unknown version for a changed one.

## Fix

`PagePins` keeps the failed pages. Before a long or interactive transaction submits its pages, it loads and pins those that
it has written or validated.

## Cost

One more fetch of each such page, at the commit.

## Test

`large_update_loses_on_unchanged_page.py`
