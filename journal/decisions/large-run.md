# Loading and serving 200 GB, and what 2 TB needs

Status: 200 GB is measured, and its restore failed. 2 TB has not run: on these machines it might load in 50 to 90 minutes, but would not serve.

## Questions

One machine had held 1.3 GB of the application mix, with every file in the OS cache and no network. It could not answer these:

1. How fast do 16 writers load 200 GB, and what limits them? Would 2 TB load within an hour?
2. What rate and p99 do six writers reach when most leaves are uncached, also through the loss of a writer and of a zone?
3. How long do an index build, a backup, a restore and a check take?
4. With over 5 GB per storage node, do commits continue through a long outage of a zone, and how fast is a repair?
5. Do 240 storage nodes, which 2 TB needs on disks of 32 GiB, cost more per byte or per commit than 30?

The smallest cluster for the first four has 30 storage nodes, because of its disks. The fifth needs only minutes of a large one.
[The manual](../../docs/separate-machines.md#200-gb-of-the-application-mix) has the results. All are single runs, and the hosts took
up to four cores from a machine of eight.

| Cluster | Writers of 8 cores | Storage nodes | Builds |
|---|---|---|---|
| A | 16, then 6 | 30 of 2 cores | Before these changes; then with the first ones, for the one-shot runs and an idle repair |
| B | 12, then 6 | 30 of 3 cores | Two restarts during the load brought the next changes. The restore had all of them |
| C | 16, then 6 | 240 of 1 core | Without, and then with, the omission of loaded pages |

### The second run

2 TB does not fit the budget, and 500 GB on 60 storage nodes does. Its questions:

1. How long does 500 GB take to load? What rate and p99 do six writers hold on it for ten minutes, and through the loss of a writer and of a zone?
   How long does a repair take, and is every acknowledged commit stored afterwards?
2. Does every acknowledged commit survive a power loss of all nodes under load, with real disks that drop unsynced writes?
3. What share of linear do 6 and 16 writers reach on regional traffic, now that a batch is one frame per peer?
4. Does a restore of this size complete, and pass the check?

## Loads

Rates are MB of `COPY` input per second and writer. A shipment batch has 5 MB.

| Cause | Change | Before | After |
|---|---|---|---|
| All writers shared one list of spilled pages, and a commit removed one entry, after a scan over those of the others | A list per slot, and 64 entries per commit | A: the backlog took over 6 minutes after the load, at 700 log entries a second, and slowed repairs to 12 MB/s | B: no background commits after the load |
| A writer's connections queued for its one list, at a round trip for each of three listings per batch | Eight lists per slot | B: 8.5 batches/s, with 5.7 to 8.9 re-executions | 8.7 to 12.4, with 1.4 to 3.8, on writers without steal time |
| One placement in a hundred loses a vote. It then took 32 turns on its tables' turn pages, which all writers share. Turns drain more slowly than losses arrive, so every connection ended up in the queue | Only a placement that writes eight leaves of a tree takes turns | B: six writers fell to 5 to 13 MB/s. With eight lists, turns were saturated at 18 a second | No turns. The rate was not measured apart |
| The wait for a lagging replica applied only to lists of 2,048 pages, which a batch never has | Every listing waits | A: six nodes fell behind, their peers wrote 5 GB of cold logs, and copies took up to 9 more minutes | B: no node was behind at the end. It also had a third core |
| A writer that missed the stream fetched whole entries, which carry the data of all loads. It never caught up | Neither the stream nor a fetch carries the redo of 40 or more new pages | C: one writer received 197 MB/s and committed nothing. Batches of accounts: 9 a second, at 26 MB sent each | No writer stuck. 13 a second, at 13 MB |
| A sorted load filled index leaves, so each later random insertion split one | A tenth stays free, as in a built index | | Not measured apart, and the bytes sent per commit did not fall |

Each byte still goes to six replicas twice, so a writer sends 28 MB for a batch. That is 250 to 360 MB/s, near the limit of its link.

`BulkPlacementTest.LoadersOnThreeWriters*` had failed for more seeds with a list per slot. It spills nothing, so the lists only shifted its random
numbers. It now passes with seeds 1 to 40. The scheduler changed meanwhile, and the cause of its earlier failures was not isolated.

## Serving

**Wrong guess: page misses would limit the rate.** On A, one-shot transactions made 15,000 commits/s with 1.4 fetches each, and 16,700
when the keys were confined to 1/570 of the rows. The limit is that of a small database: [lost votes and chains](network-limits.md#cascades-in-the-application-mix).
The busiest writer sent 21 KB per commit even then, against 3.7 KB for freight, which is unexplained.

With interactive hub transfers, the mix cannot exceed about 1,600 commits/s: each holds its row for several round trips.

**240 storage nodes do not serve.** C made 1,500 commits/s on 7 GB. A transaction's pages lie in about eight groups of six nodes, and every node
gets heartbeats, sync rounds and notices. A writer sent 7,200 frames a second when idle and 43,000 under load, and the round trip to it rose from 3 to 37 ms.

| Tried on C | Frames/s per writer | Round trip | Commits/s |
|---|--:|--:|--:|
| Unchanged | 43,000 | 37 ms | 1,520 |
| At least 10 ms between all batches, and idle notices every fifth tick | 25,000 | 30 ms | 1,510 |
| The same with the regional mix | 27,000 | 27 ms | 3,500 |

Neither was kept. The tunnel's cost per packet is part of this, but so is the design: a writer's new pages are local to its log's nodes only while it is
one of about as many writers as there are groups. In all three runs some bookings took 18 s, which a local cluster with a round trip of 60 ms did not reproduce.

## Repair

A repair's pause after a request held back all five sources, so each worked for a twentieth of the time. It now applies to that source only: 12 to 13 MB/s
before on A, and 83 after, beside background commits. The copying node's disk is now the limit. It writes 3 to 5 bytes per byte, also when nearly idle,
because a copied file overlaps checkpoints and so passes through every level. RocksDB can ingest behind other data only with universal compaction.

## Backup

A backup beside an index build failed with a gap in its archive. The archiver alone kept up with 25 MB/s of log on a tenth of a core.

| Option | Result |
|---|---|
| A lower scheduling priority for the copy threads | The same failure. The machine's link was saturated, not its cores |
| One scan at a time while the archive is 3 s behind | Chosen. The next backup passed, beside the lighter later phases of that build. The rate did not visibly fall, so it may not have been needed there |

Pages were built twice, before and after they were stored. The stored file is now compared instead: 370 MB/s against 140 to 200, on another machine.
Repeating the failed backup crashed, because it empties the earlier files and the S3 client refused an empty body.

## Restore

Six parts sent all 200 segments in 265 s, at the S3 gateway's 270 MB/s, and verified them in 75 s. Two bugs then stopped it. Both are fixed, but the restore has not been repeated.

1. The command exited with `connection closed by peer`. `has_restored_role` reused control connections that were idle for longer than `kControlIdleTimeout`,
   and did not retry. `ControlClient` now reconnects after half of that time.
2. During the verification, each node's files grew from 14 to 16 GB to 21 to 24 GB, and over 100 files appeared in `pages/damaged`. At least two disks of 24 GB filled up, so the
   cluster never started, and `bench check` did not run on it. [The causes](../bugs/restore-fills-the-disk.md) were a compaction of the whole store, and the quarantine of its outputs.

## Not done

- A backup still passes through one machine, and an index build through one writer, which reads the table twice.
- `cluster status` reported 23 to 107 of 240 saturated nodes as down, because they took over 1.2 s to answer.
- `bench run` does not start while one of its writers is unreachable.
- On three shared cores, `benchmarks/bulk_loads.py --rows 2000000 --scale 10` gave 1.2 times PostgreSQL's speed for `COPY`, 1.1 for sorted loads, and 0.5 for
  random keys and `CREATE INDEX`. The target is 2.
