# Measuring against peers

The figures are in [docs/benchmarks.md](../docs/benchmarks.md).

## Method

Identical Quorate runs gave 89,142 and 134,931 commits/s, so ratios are taken within a round. A peer
preallocates 4 GB of WAL per node and is loaded once; it stays up and idle between rounds, because a
restart would empty its buffers. Quorate is created anew for each round, which bounds its disk use.
The sharded peer needs 36 GB of WAL, so it alternates with Quorate in a separate invocation.

With a 2 s warm-up, the unreplicated and sharded peers sped up in every round (27,306 to 37,688 and
23,011 to 37,025). With 8 s, the shards reach 37,856 to 43,240. The first round is still slow, for
Quorate too; the host's other tenants are the suspect.

## Open

- Interactive freight without replay runs at 0.7 of PostgreSQL, with a p99 above 2 s.
- A join that spills to disk runs at 0.32 of PostgreSQL.
- With serial keys, indexes and upserts, 4.2% of interactive transactions get `40001` in a closed loop.
- The longest run is 30 s, and most scenarios ran once for 5 s.
