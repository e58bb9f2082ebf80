# Cascading aborts

## Problem

In the application mix, 27% of attempts aborted, 83% of them with a predecessor. Every scan of a writer
appends to one leaf of the index on time, so its attempts form one chain, and a vote that is lost on any
other page aborts everything after it.

The figures are from the simulator, with a throw-away driver for the SQL of the mix: six writers, no CPU
cost, replay, one seed. Each abort was attributed to the loss that started its cascade.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The end of any speculation checked the reads of every chained attempt, and an undecided new page counted as changed | Half of all aborts in the first second at 40,000/s | Only dependents are checked. Aborts per commit in that second fell from 2.5 to 1.3 |
| An aborted attempt released the pages that it had won, their losers claimed them, and its next attempt lost there | 51,000 commits/s with 2,400 clients and 4 ms round trips | It counts as older: 62,800/s. That was measured without the bound of 250 ms, which keeps a claimant from starving |
| Separators waited behind the interactive queue of a leaf that had become a root | Without replay: 300 to 400 ms, and 136 right links per commit at the start | They have precedence: 8 right links |
| A loser with an exclusive turn claimed the parent of a foreign key as if it wrote it | `depots`, which nobody writes, was the hottest page | Validated pages are claimed only after five losses. After the first change, this one had no measurable effect of its own |

In the second second, 0.13 attempts per commit still abort, mostly behind collisions on the two young
indexes that scans of other regions write.

## What was not kept

| Option | Result |
|---|---|
| Count cascaded aborts in the cost of a tree, so that it is divided sooner | The backlog of the start cleared after about 0.5 s instead of 0.8 s, for three times the splits later on. No gain at 4 ms |
| No speculation | 53,900 against 51,000/s at 4 ms, but the median of `hub_transfer` rose from 13.7 to 18.3 ms at 1.2 ms |
| Send the abort notice with the next batch, so that the votes pass to the next attempt without a gap | 66,400 against 66,300/s |
| Claim all pages after a cascade that follows a turn | Freight with 3,600 clients: 168,000 against 173,000/s |
| Several append points per writer | Not built. The other shared leaves would join the chains again |
