# Loading and serving 200 and 500 GB, and what 2 TB needs

Status: 519 GB is loaded, served, backed up and restored, at 15,500 commits/s at most. 2 TB has not run: on these machines it might load in 75 minutes, but would need 240 storage nodes, which do not serve.

## Questions

One machine had held 1.3 GB of the application mix, with every file in the OS cache and no network. It could not answer these:

1. How fast do 16 writers load 200 GB, and what limits them? Would 2 TB load within an hour?
2. What rate and p99 do six writers reach when most leaves are uncached, also through the loss of a writer and of a zone?
3. How long do an index build, a backup, a restore and a check take?
4. With over 5 GB per storage node, do commits continue through a long outage of a zone, and how fast is a repair?
5. Do 240 storage nodes, which 2 TB needs on disks of 32 GiB, cost more per byte or per commit than 30?

The smallest cluster for the first four has 30 storage nodes, because of its disks. The fifth needs only minutes of a large one.
[The results](#results-at-200-gb) are below. All are single runs, and the hosts took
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

Six parts sent all 200 segments in 265 s, at the S3 gateway's 270 MB/s, and verified them in 75 s. Two bugs then stopped it. Both are fixed, and the restore was [repeated at 500 GB](#the-run-with-500-gb).

1. The command exited with `connection closed by peer`. `has_restored_role` reused control connections that were idle for longer than `kControlIdleTimeout`,
   and did not retry. `ControlClient` now reconnects after half of that time.
2. During the verification, each node's files grew from 14 to 16 GB to 21 to 24 GB, and over 100 files appeared in `pages/damaged`. At least two disks of 24 GB filled up, so the
   cluster never started, and `bench check` did not run on it. [The causes](../bugs/restore-fills-the-disk.md) were a compaction of the whole store, and the quarantine of its outputs.

## Results at 200 GB

```sh
quorate bench load --dsn ... --mix large-application --scale 5700 --connections 16 --step rows --parts 16 --part K
quorate bench run  --dsn ... --mix large-application --one-shot-classes hub_transfer,inspect --set quorate.on_conflict=replay
```

342 million shipments are on 30 storage nodes of 2 or 3 cores, with 13 to 16 GB of files each, and disks that write 305 MB/s. The
writers' caches hold 6% of the data. `bench check` passed.

| | Measured |
|---|---|
| Load, through 16 writers that each ran a part | 614 s; the median part took 452 s |
| Closed loop, six writers, 1,600 clients | 12,200 commits/s; p50 110 ms, p99 334 ms |
| The same with `--mode one-shot` and larger caches | 15,000/s, and 16,700/s if nearly all leaves are cached |
| 5,000 commits/s for 14 minutes, with a zone down for 10 | p50 42 ms, p99 134 ms. The round trip to a writer was 5.3 ms |
| `CREATE INDEX` on a table of 343 million narrow rows | 455 s |
| Full backup to S3, through one machine | 312 s for 49 GB of files |
| Restore from S3 with `--parts 6` | **Failed** after 339 s, with every segment sent and verified. The command lost an idle connection, and [the disks filled up](#restore) |
| `bench check` | 196 s with `--connections 24` |

| Fault at 5,000 commits/s | Result |
|---|---|
| A zone and its two writers are cut off for 10 minutes. Another node is killed 5 s after their return | The longest gap between commits is 326 ms. The slowest commit takes 2.0 s, of which 1.5 are the client's timeout |
| Memory of the other storage nodes meanwhile | It rises from 1.2 to 1.4 GB in five minutes, and then stays |
| Catch-up of that zone | Each node receives 475 to 690 MB, within about a minute |
| A node starts with an empty disk | It copies 56 MB/s, and 130 MB/s without load. The p99 of a second rises from about 150 ms to 190, and at most 490 |
| A zone is cut off, and another node loses its disk | Commits resume within 2 s of that node's start. They continued for the remaining three minutes of the run, but the backlog did not drain beside two copies |

A copying node writes 3 to 5 bytes per byte, so its disk is the limit.

**With 240 storage nodes of one core**, 16 writers loaded 400 MB/s, but six committed only 1,500 transactions a second. Each sent 43,000
frames a second, which raised the round trip of this network to 37 ms.

## The run with 500 GB

[The manual](../../docs/separate-machines.md#500-gb-of-the-application-mix) has the results. It took 16 writers of 8 cores for the load and six afterwards, and
60 storage nodes of 2 cores. All tests of this section together used 478 core-hours.

| Measurement | Build |
|---|---|
| Load, the runs during the repair, both failures, the repair, and the nodes under the first check and the backup | `16b061e4` |
| More writers, the power losses, and the commands of that check and the backup | `7e58d178` |
| The restart, the runs without a repair, and the restore | `bb4603a7` |

Steal was higher than in any earlier run, and moved between machines from minute to minute. Replacing a machine helped in three of four cases, for a while.

### What went wrong

- **Two cores were too few for a storage node.** The rehearsal's 76 CPU seconds per GB suggested that 120 cores would do, and the mean was 1.3 of 2. But
  five nodes fell behind for minutes, their peers dropped the entries that they lacked, and they copied pages over stores of 18 GB.
- **Such a copy needs space.** Four of those stores grew by 0.8 to 3.6 GB. The fifth had copied 24 GB when its disk was full, although `disk_reserve_mb`
  was 1,024. Its compactions then failed and restarted for 20 minutes, at 76 to 115 MB/s of writes, until it was erased. The manual asks for half of the disk, and it had a quarter.
- **The first ten minutes were not undisturbed.** That node's `replace_after_s` of 900 ended as they began, which was noticed only afterwards. So the erased node copied only part of its share,
  and took the rest back in moves. The run was repeated.
- **The second ten minutes had the worse p99.** It exceeded 1 s in 80 to 102 of the 600 seconds. The sixth writer committed 560, 430 and 484 of its 620 transactions a second in the three intervals of 30 s in which
  its steal was 4.0, 5.2 and 4.4, and 555 in one with 2.9. Its clients stayed, because each statement was answered within their timeout. The restore ran on other machines meanwhile, whose hosts are unknown.
- **Local allocation left the nodes uneven,** with 12.3 to 19.3 GB. It limits a group of six to about 1.125 times the mean, which the fullest reached, but sets no minimum.
- **The load has no work stealing.** One writer ran at half of the others' rate. Its part was divided among four machines with `--parts 48`, `--parts 96` and `--resume`, which sends
  every committed batch again to find it. An undisturbed part took 660 to 1,040 s.

### Why frames grow with the storage nodes

With N storage nodes, a writer sends:

| Frames per second | Cause | N = 60 | N = 240 |
|---|---|--:|--:|
| 10 N | The heartbeat, which shares a frame with a `sync_logs` round to every node | 600, measured | 2,400 |
| Up to 50 N | While its log grows, each tick tells the nodes that no entry concerned that they are up to date | Up to 3,000 | Up to 12,000 |
| Batches × nodes touched | Votes, claims and commit notices, for six nodes per group that has a page of the batch | 12,000 to 24,000 in all, or 41 to 60 per batch | The rest of 43,000 |
| One per page read | Unless it shares a frame | 700 to 1,500 | |

The 7,200 of the idle cluster with 240 nodes therefore included notices, or other work that was not recorded. The third row dominates. Loaded pages lie in
every group, so a batch of two to five transactions already touches most nodes. A writer at 1,000 commits/s closes 300 to 500 batches a second, and one at 3,200 no more, so
the frame rate is the same at both, and the loop is 50 to 80% busy at either.

No small change was made. The first two rows are all that one could remove, and removing most of the second, with fewer batches, had gained nothing on cluster C. What would help:

| Design | Expected effect | Not built because |
|---|---|---|
| Fewer, larger storage nodes | At most N frames per batch | It needs no code. These machines have 24 GiB of disk |
| Pages of one key range in one group, across tables and their indexes | Six to twelve nodes per batch for regional traffic | A page id contains its segment, so loaded pages would have to be moved. Random index keys would still spread |
| One frame per zone, which a storage node forwards | Three frames per batch | It adds a hop to every vote, and a node whose failure delays the others |

### Repair

The erased node spent 70% of its CPU time in RocksDB's compaction thread, half of that in LZ4 compression. It wrote 97 GB for 28.3 GB of copied pages, at 100 to 165 MB/s,
on a disk that took 757 MB/s from `dd`. So with two cores the limit is the processor, where it had been the disk with three.

### Restore

Six parts sent all segments in 427 to 492 s, and the verification took 166 s. No node was ever more than 0.1 GB above its final size, and none had a file in `pages/damaged`.
The backup had only seconds of log, because no transaction ran beside it.

`bench check --connections 56` on the restored cluster was stopped after 17 minutes, when the budget ended. It reports only at its end. One writer had read 16.9 million pages by then, against about 10 million
for the whole check of the source. The likely cause is that 56 connections evicted each other's pages from the default cache of 2 GiB, where the source had 24 connections and 20 GiB. That is unconfirmed.

### More writers

Six writers reached 83% of linear, after 67%, but the single writer's rate varied from 52,100 to 39,600 within its run. Against its best 8 s, the share is 74%.
Sixteen were slower than in the earlier run, with six times the steal, so that is no comparison of builds. Their best writers made 26,000 to 30,000 commits/s each, against a mean of 23,000 then.

Each of the 16 received 50 to 68 MB/s, whatever it committed. The one with 4 cores of steal had event loop stalls of up to 2.3 s, lost its epoch, and committed under 100 transactions a second. It still
received the whole stream. So the stream is a fixed cost per writer, and a machine that cannot pay it contributes nothing.

## Figures that were measured again

These were in the manual. [network-limits.md](network-limits.md#builds) lists their builds.

### More writers

Regional in a closed loop, with one region per writer.

| Writers | Storage nodes | Clients | Commits/s | Share of linear | Steal |
|--:|--:|--:|--:|--:|--:|
| 1 | 6 | 1,500 | 42,300; 50,600; 50,500 | | 0.0–0.2 |
| 6 | 12 | 9,000 | 196,700; 202,600; 205,200 | 67% | 0.2–0.3 |
| 16 | 24 | 14,400 | 359,400; 382,900 | 46% | 0.3–0.4 |

The last row is of an earlier build with four threads per writer, and was not checked. Every writer
receives and decodes the redo of all others. Freight reaches 54,700/s on one writer. Its hot rows do
not scale beyond six: an earlier build committed 82,900/s on 16 writers and 91,000/s on six.

### Repair at 102 GB of freight

A storage node of 36 was killed at 40,000/s, with `replace_after_s = 10`. Eleven nodes copied
14.3 GB in 99 s, at 14 to 19 MB/s each while they were copying, and had not finished when the run ended.
The rate held. The p99 of a second rose from about 150 ms to 477 as the copies began, and later to at most 320.

That needed `disk_reserve_mb = 1024`. These disks had less free space than the default reserve of 15%,
with which no repair began.

## Not done

- A backup still passes through one machine, and an index build through one writer, which reads the table twice.
- `cluster status` reported 23 to 107 of 240 saturated nodes as down, because they took over 1.2 s to answer.
- On three shared cores, `benchmarks/bulk_loads.py --rows 2000000 --scale 10` gave 1.2 times PostgreSQL's speed for `COPY`, 1.1 for sorted loads, and 0.5 for
  random keys and `CREATE INDEX`. The target is 2.
