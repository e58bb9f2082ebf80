# Pending commits in a snapshot

## Problem

An interactive transaction sees committed data only. It therefore lost to every attempt on its pages
that had been submitted, and was not yet committed, when it took its snapshot. With zones 1 ms apart, a
commit takes about 3 ms and a short transaction's statements about 1 ms, so most of the window for a
conflict lay before the transaction had begun.

## Options

1. **Wait for those attempts before the first statement.** New ones arrive meanwhile, so this adds
   latency and removes nothing.
2. **Advance the snapshot** at a page with an undecided write, if nothing read so far has changed. The
   snapshot could then include a transaction that began after the first result was sent.
3. **Include exactly the attempts that were submitted before the snapshot,** and wait when a read
   reaches one of their pages (S8). The clients of those attempts have sent `COMMIT`, so they may be
   ordered first. No uncommitted data is shown.

Option 3 was built. A view that stops waiting drops all its uncommitted attempts at once, which keeps
it atomic and closed under predecessors. Attempts that write internal pages are left out, because
every search would wait for them, and so are those built on a rival's speculation.

## Measurement

The same binary with and without, side by side on a busy machine: all five schema features, scale 5,
regional, 4,000/s, 300 clients, zones 1 ms apart, with the first version of
[contention splits](contention-splits.md).

| Variant | Retries per commit in seconds 15, 17, 19, 21, 23 | Last 6 s | Errors in 24 s |
|---|---|---|---|
| Without | 2.7%, 1.9%, 1.9%, 2.6%, 2.6% | 3.6% | 17,988 |
| With | 1.1%, 0.9%, 0.9%, 1.5%, 1.0% | 2.2% | 13,928 |

The estimate was a quarter of the conflicts, and the result about half. On that machine the
statements took a larger share of the time, and conflicts between writers are unaffected. The median
latency did not change.
