# The length of a turn

## Problem

Five percent of freight waits for a hot page, so the overall p99 is about the 80th percentile of
those: up to six turns of waiting, then one for the vote and one for the commit. At 40,000/s with
zones 1 ms apart it was 25.0 ms, the limit, and 27.5 ms with a lagging stream.

Timestamps of every step on all writers showed what a turn consists of. The vote round is hidden
by speculation. The rest is a chain: a writer appends, hears from its log replicas (two thirds of the
turn), streams the entry, and only then may the next writer append (one third).

## Options

1. **The next claimant counts the log replicas' statuses itself** (`CommitWatcher`). That removes the
   third part. The turn notice names the rival's last attempt, and each log replica answers once, when
   its durable low-water mark has passed that attempt. It costs 12 messages per turn.
2. **Replicas send every urgent entry to all writers.** No request is needed, but it is 30 messages
   per turn with six writers, and grows with their number. Not built.
3. **Append before the rival's entry is chosen,** on condition that it will be. A turn would shrink to
   one vote round. But a chosen entry could then be void, and every reader of a log would have to
   evaluate the condition, across truncation. Letting each replica accept the entry only after the
   rival's is not enough: recovery can choose an entry from one copy and drop its predecessor. Not built.

## Measurements

One counter at 2,000/s from six writers in the simulator, 0.5 to 0.6 ms between any two nodes, 0.2 to
0.4 ms per fsync. Latencies in ms; the same binary with and without the requests:

| Variant | p50 | p80 | p99 |
|---|---|---|---|
| Stream only | 9.4 | 12.4 | 15.3 |
| Option 1 | 7.3 | 9.7 | 12.4 |
| No stream, fetching from log replicas | 11.7 | 15.8 | 19.1 |
| No stream, option 1 | 8.0 | 10.8 | 13.7 |

**Wrong at first:** without the stream, option 1 raised the p99 (20.9 against 19.3 ms, at about 7,000/s).
A writer polls a log only while the replies bring news. The watcher now brought it first, so polling
stopped, and the next entry waited for a grace period and a round trip. The test is now whether a reply
is ahead of the stream.

On a separate machine, scale 20, three alternating rounds of 4 s. `18de8a1` also has unrelated changes,
and its processors waited more for the host (46 to 83 s per round, against 2 to 58):

| Load | `c63bd85` | `18de8a1` |
|---|---|---|
| One counter, 2,000/s, zones 1 ms apart: p50 ms | 13.7; 12.9; 13.4 | 10.9; 10.2; 10.6 |
| The same: p99 ms | 22.8; 21.4; 23.0 | 27.6; 23.4; 23.6 |
| Freight, 40,000/s, zones 1 ms apart: p99 ms | 39.9; 25.1; 29.2 | 30.5; 21.8; 33.0 |
| Freight, closed loop, no delay: p99 ms | 36.9; 22.0; 23.7 | 32.8; 19.6; 26.6 |
| Freight, interactive, no delay: commits/s | 5,547; 8,052; 6,694 | 10,500; 9,788; 8,909 |

The counter's median fell as the simulator predicted. Its p99 did not, and the cause was not found;
in the second round, later and with a zone down, it was 17.4 ms. The freight tails are within the
noise. With 200 segments, single runs at 40,000/s had a p99 of 20.4 ms when healthy, 21.2 with 50 ms
of cache lag, 20.0 with a slow replica, and 28.0 with a zone down.

## Interactive turns

An interactive turn commits one transaction, and includes the client's round trips. Sending `40001`
when the loser is next, and holding only the snapshot of its retry, hides two of them. In the
simulator, with 0.2 ms per round trip, the hub table and the counter went from 363 to 391 commits/s.

Waiting at the statement that writes a hot page, and then advancing the snapshot, would avoid the
error. It was not built, because two transactions that visibly overlap would both commit on one page.
