# Page backups and the log archive

## Problem

A [logical backup](logical-backup.md) is one transaction through one writer: 31 to 88 MB/s when idle,
under 5 MB/s under load, and limited to the 30 minutes of a snapshot. It cannot copy 2 TB, or undo a
`DELETE`.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Consistency | Pages at one snapshot | Storage would keep versions for hours, and a lost hold would end the backup |
| | RocksDB checkpoints | Six copies, tied to the placement, and compaction defeats increments |
| | Each page as some replica has it, plus the logs | Chosen. Histories already merge by union, so a restore needs no sort and no second apply function |
| Transport | The archiver as a member with a `LogFetcher` | Needs a node id, a certificate and admission, and page replies would queue behind commits on the peers' links |
| | Control connections | Chosen. They were one request each, and now stay open. The cost is a second, short form of S2, which the simulator does not run |
| Commit times | When the archiver or a replica receives the entry | Wrong by a poll interval, or by the length of an outage |
| | A field of `EntryHeader` | Changes a released format |
| | The first attempt's `priority`, which was logged as zero | Chosen: 7 more bytes and one clock read per entry |
| A stalled archive | Refuse commits | A full backup disk would stop the database |
| | Treat it as a lagging replica, then record a gap | Chosen. An incremental backup ends a gap, because it selects pages by their origins and not from the logs |
| Restore | Each node reads the repository | Needs a shared file system |
| | The command sends to waiting nodes | Chosen. Its link carries six copies |
| Restored logs | Start at index 0 | A page with origin 0 is in every snapshot, so T2 would never copy it. Transaction ids and spill lists hold epochs too |
| | Continue the source's | Chosen |

## Measurements

[The manual](../../docs/backup.md#measured) has the table. The nodes ran d6428c1.

| Target | Measured | Met |
|---|---|---|
| 50 GB under 40,000 commits/s | 47 to 52 GB as stored, most of it already compressed with LZ4 | Yes |
| 50 MB/s per storage node | 39 for a full backup of 15 nodes to one machine; 61 to two; 62 incremental | In part |
| p99 at most 1.5 times its usual value | 1.1 to 1.3 times, by the median of per-second values | Yes |
| Archive at most 5 s behind | Median 0.9 s. At most 1.7 s, and 4.8 s in the run with more scans below | Yes |
| A node killed during the backup | In two runs, for 15 s each. Both rates held; the highest per-second p99 was 190 ms | Yes |
| A restore to just before a `DELETE` that passes `bench check` | At 52 GB, the 1,901 deleted rows were back, but `check` was stopped without a result. It passed at 2.4 GB, on one machine | In part |

`check` prints nothing until it ends. It had run for 20 minutes when the machines were given up, the last 13 in
one scan of all 250 million shipments on one connection. The regional scans had suggested 8 minutes, and the
difference was not investigated.

On one machine, 100 s of load ran beside 19 random faults: wiped, paused and replaced storage nodes, and killed
writers and archivers. Backups were killed at random too. Restores from the chain of nine backups, and from the
first one with the logs, both held exactly the 170,017 acknowledged commits, and passed `check` and `verify --tables`.

The restore sent the pages in 281 s and 859 MB of redo in 25 s, and compared the replicas in 24 s. Redo is
sent by one thread that waits for each batch, at six times the rate at which it was committed. A day of such
load would take four hours, so that is the next thing to parallelize.

## What failed

- **More scans in flight.** The guess for 39 MB/s was latency, so the scans per node went from 3 to 5 and
  the limit from 52 to 64 MiB/s. That gave 36 MB/s, and the archiver on the same machine fell 4.8 s behind.
  Two receiving machines then reached the limit of their options, so the receiver is the bottleneck. It was
  40% idle; whether its tunnel or its disk limits it was not determined. Reverted.
- **A backup that never started.** Its first status query timed out on all 15 nodes. A node with an overdue
  call fails further calls at once, so the client never ran its loop again, and the calls never ended. No
  local test had a slow enough handshake.
- **The last commit before the restore time was missing.** The writers' clocks were 82 ms apart, and that
  commit depended on entries of a writer that was ahead. Closing the snapshot upwards would have kept it, but
  could also pull in the `DELETE`. The restore now reports such omissions.
- **The repository's disk filled up**, unplanned, during the incremental backup. The archiver reported the
  stall, then a gap, and continued once there was space. Another archive caught up from 39 s behind in 4 s.
- **Importing pages with their directory in one batch** wrote 7.3 GB per node to restore 1.5 GB, because
  each table file spanned all earlier keys. Two batches wrote 2.7 GB. The restore took 44 s either way, on a
  machine that other work saturated.
- **Better compression.** On freight pages, Zstandard level 1 gives 0.496 at 285 MB/s, and level 3 gives 0.491
  at 113 MB/s. Loaded pages are LZ4 blocks of random hexadecimal text. Expanding them first was not tried.
- **The page cache.** `dd` wrote 187 MB/s to memory that these machines had not touched yet, and 636 MB/s
  afterwards. Page files are now dropped from the cache, which also makes their verification read the disk.

## S3, and a restore from several machines

| Question | Option | Verdict |
|---|---|---|
| Library | The AWS SDK | Its default credential chain asks the instance metadata service |
| | libcurl's SigV4, with pugixml for listings | Chosen. Version 7.88 signs the query as given, and needs the payload's hash as a header |
| Exclusion | A lock file on the local machine | Does not exclude a standby archiver elsewhere |
| | A lease in the bucket, and conditional writes | Chosen (B12). It compares no wall clocks, and costs a `HEAD` per write |
| Delayed deletions | `If-Match` on `DELETE` | Replaced. Some servers ignore it, so a backup that started over could lose a file to its predecessor's deletion |
| | Delete only names that are never written again | Chosen. It saves a `HEAD` per deletion |
| Restore | Each node reads the bucket | Six times the downloads, and credentials on every node |
| | `--parts N` | Chosen. The nodes record the finished parts, so the repository stays read-only. The first version took "all parts finished" for the start of the redo: after one node's restart, the repeated part made the five others start over |

Both were tested on one machine, with SeaweedFS 4.18, and their speed was not measured.
[Incremental backups](repair-speed.md) no longer read every page.

## Not built

- A backup from several machines. Each would need its own history check (B2), and a resumed backup could not reuse their files.
- An interrupted restore starts over, as does a backup that was interrupted for long enough to cause a gap.
- An archive could continue after a forced restart that discards nothing that it holds.
