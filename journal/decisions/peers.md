# Measuring against peers

The figures are in [docs/benchmarks.md](../../docs/benchmarks.md).

## Method

Identical Quorate runs gave 89,142 and 134,931 commits/s, so ratios are taken within a round. A peer
preallocates 4 GB of WAL per node and is loaded once; it stays up and idle between rounds, because a
restart would empty its buffers. Quorate is created anew for each round, which bounds its disk use.
The sharded peer needs 36 GB of WAL, so it alternates with Quorate in a separate invocation.

With a 2 s warm-up, the unreplicated and sharded peers sped up in every round (27,306 to 37,688 and
23,011 to 37,025). With 8 s, the shards reach 37,856 to 43,240. The first round is still slow, for
Quorate too; the host's other tenants are the suspect.

## Zones

`tc netem` on the loopback device needs privileges and affects other programs. Instead, a process per
standby forwards its replication stream. It waits 150 µs less than half of the round trip, to allow for
its own wake-ups. With a setting of 1 ms, the median of 500 echoes went from 0.04 to 1.00 ms. The
proxies share the servers' cores, and their CPU time is not counted as PostgreSQL's.

## The client

The comparison now uses `quorate bench` instead of pgbench, which cannot retry with backoff or attribute
conflicts. Quorate's freight rate is higher through it: 151,992 against about 133,000 commits/s, in
different runs. Figures of the two clients must not be mixed in a ratio.

## Open

- Interactive freight without replay runs at 0.7 of PostgreSQL, with a p99 above 2 s.
- A join that spills to disk runs at 0.32 of PostgreSQL.
- With serial keys, indexes and upserts, 4.2% of interactive transactions get `40001` in a closed loop.
- The longest run is 30 s, and most scenarios ran once for 5 s.
