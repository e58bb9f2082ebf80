# The commit of a large `DELETE` stalled with a small cache

## Found by

An independent model tester, as a lead with the script `delete_after_load_stalls_commit_with_small_cache.py`.

## Symptom

With a cache of 2 MiB, the `COMMIT` of a delete of 19 MB of recently loaded values took over 25 s. It repeated once other sessions inserted into a second table
of the transaction.

## Cause

`HeldLeaves` took the leaves from their parents, which lack those with unposted separators. Each placement fetched these again, one at a time, and was so slow
that it lost again.

## Fix

`HeldLeaves` follows the right links of leaves that are unchanged since the snapshot, and holds those too. The same commit took 3 to 4 s.

## Cost

The held leaves exceed the cache until the commit ends, like those with separators. The first pass still fetches them one at a time.

## Test

`tests/regressions/delete_after_load_loses_cached_leaves.py` counts the held leaves. The number of fetches was too noisy, because it includes background work.
