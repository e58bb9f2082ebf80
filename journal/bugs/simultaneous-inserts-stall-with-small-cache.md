# With a small cache, thousands of simultaneous inserts stall (open)

## Found by

An independent model tester, with `simultaneous_serial_inserts_stall_with_small_cache.py`.

## Symptom

With a cache of 8 MiB, 8,000 commits of one insert each took 33 s, and 6,000 took 42 s. With 512 MiB, 8,000 took 0.4 s. The machine was overloaded.

## Cause

Each placement moves its generated key to a new leaf. Thousands of those splits commit before their separators, so a search follows hundreds of
right links. That chain exceeds the cache, and the placement fetches its pages one at a time, at a snapshot that is soon outdated: 510,000 fetches,
of which 410,000 were of old versions.

A suspended placement then loses to its own writer. After three such losses it needs an exclusive turn. The counters suggest that thousands queue for those, and
`ContentionScheduler::run_queues`, which visits every ticket, had 18% of a profile.

## Fix

None yet.

| Option | Result |
|---|---|
| Restart a short placement instead of fetching an old version | Built and removed. Fetches fell to about a fifth. Five runs took 43, 6, 6, 6 and 32 s, so the stall remains. In the first, 5,200 tickets expired |
| Delay placements while the writer has many splits without separators, undecided ones included | Not built. It would bound the chain, and is the next thing to try |

## Cost

None.

## Test

`tests/known_issues/simultaneous_serial_inserts_stall_with_small_cache.py` is expected to fail.
