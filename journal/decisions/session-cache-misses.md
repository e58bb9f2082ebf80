# CPU time of a writer's thread per transaction

## Problem

On the freight mix, pgwire, session and executor together took about 45% of the writer's thread,
including the tree operations below them. No function stood out. Attributing samples to source lines
showed why: dozens of lines at about 0.2% each, every one the first load from some small object of
the connection. With 150 connections, and about two copies of an 8 KiB page per transaction, nothing
of a connection is still in the processor's cache at its next turn.

## Method

The machine was shared, with a load average of 30 to 130 on 32 cores, and had no hardware counters.
One binary measured 51 to 81 µs per commit from run to run, so alternating runs showed nothing.
Running the binaries **at the same time**, each with its own one-writer cluster and 150 clients, gave
both the same noise and resolved about 3%. Smaller gains are shares of a `cpu-clock` profile. The
absolute times say little about a quiet machine.

## Changes

| Change | Measured |
|---|---|
| The unnamed portal, its parameters and the timer's flag are inside the session's state, which is prefetched before a batch and after its commit. Sessions share equal settings and prepared statements. Statement names are hashed | `sql/session` fell from 7.7% to 4.7% of the thread. With the [page search](page-search.md): 53.7, 68.3, 74.6 µs became 50.1, 62.5, 68.0 µs |
| Sessions with equal named statements share one map | The lookup was 1.2% of the thread, and is no longer among the functions above 0.8%. The total did not resolve it |
| jemalloc's thread cache holds 1,024 objects of a size instead of 20. A batch of commits allocates and frees hundreds of pages at once | jemalloc fell from 5.3% to 3.3% |
| Stored values are decoded in place | Nothing on freight. See [interfaces.md](interfaces.md) |

Before and after all of it, four simultaneous runs gave 58.0, 54.2, 56.8, 56.8 µs and 52.0, 49.8,
49.9, 48.1 µs: 12% less. An earlier comparison, one step before the end, had shown no difference.
Both include other commits of the same hour.

## What failed

| Idea | Result |
|---|---|
| Sharing the map, first version | No gain. `BEGIN` and `COMMIT` have no plan and were not shared, so no two maps were equal |
| Prefetching 2 KiB of a fiber's stack when it is woken | The time moved from `jump_fcontext` (2.5%) to the prefetch (2.2%). It is probably a TLB miss, because stacks cannot use huge pages |
| Keeping huge pages. Only 50 of 220 MB were huge, and `dirty_decay_ms:-1` made that 370 of 400 MB | No gain, and nearly twice the memory |
| An input buffer of 1 KiB instead of 4 | The first touch of the input stayed at 0.6% to 1.0% |
| A page cache table that is not reserved in advance, and so is denser | No gain |
| ThinLTO | A median of 4% in seven runs, which ranged from -2% to 28%. Not adopted, because each test binary would pay for it at link time |

## What remains

The kernel has 35%, of which 16% is waking the receivers and switching tasks. Finding, searching and
copying cold leaves is about 15%. pgwire, session, executor, table and types are 5%, 5%, 2%, 2% and
2.5%, and no line of theirs exceeds 1%.

## The application mix

It has 3.5 requests per commit, and a writer's loop took 164 µs per commit with a flat profile. On this
machine a load that misses the 1 MiB L2 cache usually takes 150 to 320 ns, and a line from another core
210 ns.

The six writers of one cluster ran different binaries under the same load: replay, no skew, a closed
loop. Each figure is the loop's mean CPU time per commit, over two writers and five runs of 4 s.

| Variant | µs |
|---|--:|
| Before | 164 |
| An idle connection has no fiber, so a request runs on the most recently used stack | 156 |
| Also jemalloc never returns memory | 142 |

The second gain contradicts the table above. By default 25% of the heap was on huge pages, because
returning any free 8 KiB splits one. Without that it was 91%, for 8% more memory. We kept a delay of two
minutes, so that the memory of a large sort is still returned.

These gained nothing:

| Idea | Result |
|---|---|
| The program's code on huge pages | Within 1%, in 20 runs on two busy 8-core machines |
| At least 0.7, 1.5 or 3 ms between batches and between `sync_logs` rounds, also when a rival waits | The storage loops fell from 93 to 82, 83 and 77 µs per commit. With three threads per writer, the rate stayed at 34,000 to 37,000/s |
| Threads only on the two busiest writers | The busiest went from 8,400 to between 7,700 and 9,900 commits/s. Its SQL threads spent 45% of their time waiting for the writer's lock |
