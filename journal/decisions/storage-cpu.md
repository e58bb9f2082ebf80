# The storage nodes' CPU time

## Problem

Six storage nodes used 59 of the 128 µs of a freight commit, against a target of 90 for all servers. With
caches far smaller than the data, page reads alone took another 100 µs.

## Method

The six replicas get the same input, so builds were compared inside one cluster, on three nodes each. Variants
of page reads ran on clusters of their own, with writer caches of 16 MiB at scale 20, which makes 0.7 to 0.8
reads per commit. Every figure is from a single run.

## Checkpoints

Two thirds of a checkpoint went to following each page's list of revisions, one cache miss per step, and twice:
for the directory and for the batch.

| Change | µs per commit and node |
|---|---|
| None | 1.96, 2.09, 2.00 |
| **Sort all revisions by page once, and prefetch their bytes** | 0.93, 1.00, 1.08 |
| **Also reuse the sorted vector and the hash table,** whose page faults recurred | 0.92, 0.78, 0.83, beside 0.86, 0.99, 1.07 |

## Page reads

The cost is in cache misses for each table file that a read consults, not in merging. A bucket of the
[directory](page-damage.md) is in nearly every file. The variants of a row ran at the same time on a saturated
machine, and the figures include the scrub.

| Change, by itself | µs per read: without, with | Kept |
|---|---|---|
| Concatenate operands instead of merging them | 246, 226 | No: the next one avoids most merges |
| Cache the directory's highest version of each page | 249, 195 | Yes |
| Pin the partitions of level 0; no filter in the last level | 195, 181 | Yes |
| One pinned filter per batch file; no filter in the last level | 195, 172 | Yes, for level 0 |
| Blocks of 4 KiB instead of 16 | 172, 175 | No |

Reads arrive in bursts, and each woke one of eight threads. On a quiet machine at 30,000 commits/s:

| Read threads | µs per read, two runs |
|---|---|
| Eight, woken in turn | 102, 133 |
| Eight, the last used first | 108, 127 |
| One | 66, 84 |
| Eight, of which one is woken per three queued reads | 64, 87 |

Warm caches were expected to matter, and the wake-ups did. One thread would serialize reads that wait for the
disk, so `WakePolicy` adds a thread when the queue is expected to take 300 µs. Reads from a cold disk were not measured.

| Closed loop, two runs of 5 s | Commits/s | µs per read |
|---|---|---|
| Before; the next rows also have unrelated changes | 67,900; 62,400 | 124; 173 |
| Directory cache and filters | 71,200; 66,100 | 77; 96 |
| **Also `WakePolicy`** | 101,200; 98,300 | 53; 73 |

Spreading reads over six replicas instead of the nearest two changed nothing: 88,800 and 93,200 commits/s
against 88,400 and 97,600.

## The event loop and the WAL

The loop takes 4.6 µs per commit and node, two fifths of it in the kernel. The rest has a flat profile.

| Tried, and dropped | Result |
|---|---|
| One allocation for the attempts of a vote request | 4.51 and 4.59 µs, against 4.60 and 4.65 |
| Also skipping the older redo buffer when the vote's snapshot covers it | 4.54 and 4.51 |
| Prefetching the end of the redo buffer | No difference |
| At least 1.5 ms between WAL writes | Saves 2.8 µs per commit over six nodes, and [costs throughput](disk-interrupts.md#options) |

The loop is not the next limit. With two loops pinned to each core, freight ran at 126,600 commits/s instead
of 133,700, because batches grew. Nothing was moved off it.

## Result

Over six nodes, in µs per commit. The later runs include other changes.

| Load | Loop | WAL | Checkpoints | Reads | Compaction | Total |
|---|--:|--:|--:|--:|--:|--:|
| Freight, before | 29 | 6.5 | 12.1 | 8.3 | 3.2 | 59 |
| Freight, after | 28 | 6.4 | 5.5 | 6.0 | 2.4 | 48 |
| Application mix with replay, before, under the profiler | 100 | 32 | 31 | 25 | 9 | 197 |
| The same after, without the profiler | 87 | 19 | 12 | 17 | 4 | 138 |

With the writers' 66 µs, a freight commit costs 114. Frames, wake-ups and the WAL are about two fifths of what
remains on storage nodes, and only larger batches reduce them.
