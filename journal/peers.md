# Measuring against peers

The figures are in [docs/benchmarks.md](../docs/benchmarks.md).

## Method

Identical Quorate runs gave 81,415 and 105,869 commits/s, so ratios are taken within a round. A peer
preallocates 4 GB of WAL per node and is loaded once; it stays up and idle between rounds, because a
restart would empty its buffers. Quorate is created anew for each round, which bounds its disk use.
The sharded peer needs 36 GB of WAL and was not expected to fit beside the others, so it ran last.

The unreplicated and sharded peers sped up in every round (27,306 to 37,688 and 23,011 to 37,025)
and never reached their earlier figures. They may need a longer warm-up than they got; the manual
therefore also gives the ratios to the earlier figures.

## Open

- Interactive freight without replay runs at 0.55 of PostgreSQL, with a p99 above 2 s.
- After a writer is killed, p99 needs 3 s to recover, and 6 s after a zone. The time was not profiled;
  the clients' reconnection is a suspect (see [promise-check.md](promise-check.md)).
- One run at 80,000/s committed only 70,945/s, and the next, at 100,000/s, kept up.
- The `schemas` group hit a 130 s timeout before its first result with all features, at an unknown
  step. A smoke test at scale 1 on a busy machine, with a 1 s warm-up, gave 218 of 500 interactive
  commits/s and `40001` for most of them.
- The scenario groups took 75 to 166 s instead of the planned 60 to 90, so they ran once, and
  `promise_check failover` was not repeated.
