# Contention and the design's trade-offs

Commit `9574bcd` selects each alternative with `QUORATE_EXPERIMENT`; its successor removes them. The
four that change the protocol each passed 300 simulator seeds before they were timed.

Unless stated: `quorate bench run`, 900 clients, scale 20, three rounds of 2 to 3 s on an idle 32-core
machine. "Closed" is freight in a closed loop on loopback. The other columns have zones 1 ms apart.

## Queues instead of groups

The starting design gathers losers into groups that merge and absorb each other. Worked through on
paper, a group that keeps gaining pages never has all its turn notices. Instead every loser has its
own ticket in a queue per page, and a turn grants all tickets whose pages are ready. Each transaction
stays its own attempt, so a loss aborts only the rest of the chain.

| Variant | Counter at 2,000/s, p99 ms | Freight at 40,000/s, p99 ms |
|---|---|---|
| All mechanisms | 20.5; 20.7; 21.5 | 22.8; 22.5; 24.8 |
| New transactions try a contended page before queueing | 19.8; 20.7; 21.4 | 25.2; 26.4; 25.6 |
| Replicas do not reject for an older claim | 22.0; 19.5; 22.0 | 23.9; 23.7; 24.4 |

Rejecting for claims gains nothing here, because the turn notices already keep the writers in order.
It stays because it is what lets a long or interactive transaction through a stream of short ones.

Starting a turn on the first notice, as the design has it, failed in the simulator: one lagging
replica names too low a version, and the loser spent its 100 retries in 100 ms. A turn needs four.

## A rival builds on voted versions: kept

A turn was a vote round, a commit round and a stream hop in series, 4.4 ms with zones 1 ms apart. The
turn notice now carries the previous writer's redo, and the next writer votes while that one commits.

| Variant | Closed, commits/s | Closed, p99 ms | Counter, p99 ms | Freight at 40,000/s, p99 ms |
|---|---|---|---|---|
| Builds on voted versions | 110,429; 114,366; 111,638 | 25.2; 22.4; 24.4 | 20.5; 20.7; 21.5 | 22.8; 22.5; 24.8 |
| Builds on chosen versions | 117,499; 119,790; 119,510 | 28.0; 29.1; 27.9 | 28.8; 27.0; 27.1 | 156.7; 30.2; 29.7 |

It costs 6% of peak throughput, since more turns mean more small frames, and it is the difference
between missing and meeting 25 ms in all three cases.

The first idea was to match the rival's attempt ids when its entry arrives. A replica that missed an
abort notice can announce a mixture of two chains, so the writer compares the resulting page instead.
The notice shows one page of the rival's attempt, so the writer also validates its other reads.

Appending conditionally on the rival's entry would also overlap the commit rounds. It was not built:
the replicas of the attempt's other pages could not evaluate the condition.

## Durable votes: not kept

The alternative writes each vote request to the WAL and replies once it is durable. It does not read
the votes back at a restart, so it measures only the cost.

| Variant | Closed, commits/s | Closed, p99 ms | Freight at 40,000/s, p99 ms | One client, p50 ms |
|---|---|---|---|---|
| Votes in memory | 110,429; 114,366; 111,638 | 25.2; 22.4; 24.4 | 22.8; 22.5; 24.8 | 1.8; 2.5; 1.6 |
| Durable votes | 113,449; 111,257; 107,646 | 21.4; 22.8; 23.3 | 22.3; 22.4; 24.6 | 3.8; 3.1; 2.4 |

The last column is from a busy machine. The expectation was a clear loss under load, and there is
none: group commit absorbs the second write, and on hot pages the vote round is hidden behind the
rival's commit round. Votes in memory win on unloaded latency, on WAL volume, and on the simpler
restart (see [votes in memory](votes-in-memory.md)).

## Subscribing to the logs: only while the stream lags

| Variant | Closed, commits/s | 50 ms cache lag at 40,000/s, p99 ms |
|---|---|---|
| Keep polling while replies beat the stream | 110,429; 114,366; 111,638 | 27.4; 26.8; 25.6 |
| Always subscribe | 112,215; 97,086; 104,909 | 27.5; 39.9; 28.8 |
| Only pull what is known to be missing | | 164.9; 154.6; 146.4 |

With lag, a writer learns a rival's commit one local hop later than the stream would deliver it, and
that is enough to miss 25 ms. Sending the replicas' acknowledgements straight to the next claimant
came later; see [turns](turns.md).

## A network that forces split votes

With zones 1 ms apart, `quorate cluster fault delay` added 1 ms from three writers to one half of the
replicas and from the other three to the other half, so that simultaneous attempts split 3-3. The same
with a zone killed splits them 2-2. One counter at 2,000/s, three 3 s runs on a busy machine:

| Split | Commits/s | p99 ms | Aborted attempts |
|---|---|---|---|
| 3-3 | 1,985; 1,992; 1,986 | 27.9; 29.4; 29.3 | 0.3% |
| 2-2 | 2,022; 1,976; 2,016 | 53.3; 33.0; 34.8 | 0.3% |

The counter equalled the acknowledged commits. Split votes are rare even so, because attempts stop
being simultaneous once the writers take turns.

A counter of split votes (an abort with at least two acceptances and two rejections) later showed
none at all in 5 s on one counter. The `split-votes` scenarios therefore also spread the 2,000/s over
100 counters, each too quiet for turns, with a delay of 2 ms. One run at `18de8a1`, counted over 5 s:

| Split | Load | Commits/s | p99 ms | Aborted attempts | Split votes |
|---|---|---|---|---|---|
| 3-3 | One counter | 1,982 | 24.6 | 0% | 0 |
| 3-3 | 100 counters | 1,972 | 13.7 | 11% | 360 |
| 2-2 | One counter | 2,010 | 33.0 | 0% | 0 |
| 2-2 | 100 counters | 2,016 | 21.8 | 15% | 323 |

On one counter, the simulator gets split votes with bursts: 400 writes every 200 ms, which is long
enough for the writers to stop taking turns. Every burst splits, and commits before the next.
