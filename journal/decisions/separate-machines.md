# Power loss and throughput on separate machines

SIGKILL keeps the page cache, so no test on one machine shows that the right writes are synced. Nor
does one show what the commit path costs with TLS on a network.

## Machines

Virtual machines on shared AMD EPYC hosts, with 4 GiB a core and ext4 on a loop device. A power loss
kills the processes without closing their connections and drops every unsynced write. It does not
tear a 4 KiB block, it keeps `O_DIRECT` writes, and any `fsync` saves all directory changes. These
tests therefore cannot detect a missing directory sync, or `O_DIRECT` without `O_DSYNC`.

The network is tunnelled, and the tunnel uses each machine's own cores. Zones were meant to be 1 ms
apart, but the measured round trip was 1.6 to 2.9 ms between any two machines, clients included. The
hosts took up to one core from a machine (steal time), and speeds differ between machines and runs.

| Cluster | Storage nodes | Writers | Client machines | Segments | `bench load --scale` |
|---|---|---|---|---|---|
| Small | 6 of 2 cores | 3 of 2 cores | 1 of 4 cores | 16 | 5, with `tracking` |
| Large | 12 of 4 cores | 6 of 8 cores | 3 of 8 cores | 200 | 50 |

Both were set up with `quorate cluster init` and `create-volume`, with TLS between nodes and
`sslmode=verify-full` for clients.

## Power loss

A client machine that was never faulted ran `promise_check record` and `quorate bench run` together,
then `quorate bench check`. The small cluster (d473c6b) had 60 freight clients at 3,000/s, the large
one (0ccfdfb with the handshake fix below) 600 in a closed loop. Nodes restarted after independent
random delays of up to 0.2 to 8 s. Starting them was the only step after a fault.

| Run | Faults | Acknowledged writes: history, freight | Violations |
|---|---|---|---|
| A, 105 s | 8 power losses of all nodes. 2 came during checkpoints, and 3 during the previous restart | 8,236 and 155,989 | 0 |
| B, 100 s | 3 rounds that lose all writers and wipe one zone and one more replica | 11,855 and 204,944 | 0 |
| C, 190 s | 14 power losses of random nodes and 17 zone partitions, 5 of them one-way | 29,748 and 532,186 | 0 |
| Large, 80 s | 2 power losses of all nodes, the first at 34,000 commits/s. In the second, 5 of 12 disks were wiped | 9,492 and 1,504,962 | 0 |
| Control, 40 s | 2 power losses of all nodes of the small cluster, built without `O_DSYNC` and `O_DIRECT` | 33,103 freight, of which 16 were left | 8,725 of durability, among others |

- **Checkpoints.** An inotify watch sent SIGSTOP to each storage node when it wrote `batch.tmp` or
  linked it into RocksDB, and the power loss followed. That stopped six nodes in one round and four
  in the other.
- **Run B.** The first round used SIGKILL. In the second, the surviving replicas lost power too. In
  the third, two of the three survivors had been partitioned for 6 s, so only one disk held the last
  commits, and its node started 7 s after the others. No write was acknowledged until it was back.
- **Resuming.** The first write was acknowledged at most 1.3 s after the last storage node had
  started, and 1.8 s on the large cluster. There, each wiped node took 18 to 51 s to copy about
  500 MB of pages under load.
- **Run C.** Writes stopped for more than 0.7 s twice, for 2.2 s (with one write in the middle) and
  1.1 s. Each time a partition began while a replica of another zone was still down.

The control also shows what happens beyond the limit of three damaged replicas. All six WALs were
behind their page stores. The storage nodes stayed `recovering` and logged no error, while the
writers reported `up` and answered reads from inconsistent pages.

## Throughput

The freight mix with `--no-idempotency-keys`, on the large cluster: single runs of 15 s after 8 s of
warm-up. Each client machine ran a third of the clients, with a ledger of its own whose run counts
started at a different number. `check` passed on the sum of the ledgers, 15 million commits in the
end. Latencies are the range over the client machines. CPU is percent of one core, for the
`quorate` process alone.

| Build | Load | Clients | Commits/s | p50, ms | p99, ms | Writer CPU | Storage CPU | Client CPU |
|---|---|---|---|---|---|---|---|---|
| fc6a029 | 20,000/s | 900 | 20,000 | 14–16 | 59–61 | 68–75 | 43–57 | 59–95 |
| fc6a029 | 40,000/s, first run | 900 | about 36,000 | 2,400–3,200 | 6,500–7,200 | 70–90 | 49–77 | 71–78 |
| fc6a029 | 40,000/s | 2,700 | 40,300 | 33–35 | 360–408 | 84–98 | 51–66 | 95–123 |
| fc6a029 | closed loop | 900 | 37,400 | 21–24 | 82–86 | 77–88 | 47–65 | 57–76 |
| fc6a029 | closed loop | 2,700 | 50,400 | 49–53 | 118–122 | 97–98 | 52–84 | 70–88 |
| 0ccfdfb | closed loop | 2,700 | 53,200 | 48–49 | 119–122 | | | 66–96 |
| with the fix | 40,000/s | 900 | 39,200 | 15–17 | 2,000–2,900 | | | 92–116 |
| with the fix | closed loop | 900 | 47,500 | 16–17 | 64 | | | 63–76 |
| with the fix | closed loop, two runs | 2,700 | 60,100 and 59,400 | 37–43 | 103–112 | | | 68–92 |
| with the fix | closed loop | 9,000 | 65,200 | 114–145 | 281–283 | | | |

The fix changes only connection setup, so the higher rates with it probably come from the hosts'
load. The target of 200,000/s with p99 at most 25 ms is far off on these machines, and no run met
that p99.

**The writer's event loop thread limits throughput.** At 50,400/s it used 117 µs per commit, while
storage nodes and clients had idle cores. Seven of a writer's eight cores cannot help it. The
profile of that thread is flat, with no symbol above 5.1%:

| By binary | Share | By caller, overlapping the left | Share |
|---|---|---|---|
| `quorate` | 40% | Executing SQL, B-trees included | 16% |
| Kernel | 27% | `send` | 16% |
| OpenSSL | 15% | `recv` | 8% |
| libc and jemalloc | 15% | Applying log entries | 8% |

The send threads were idle, because `TcpStream::write` offloads only unencrypted writes. Moving
encryption and socket calls off the loop is the largest item, about 40% of the thread. A run
without TLS was not made. The tunnel took a further 0.55 cores per writer machine.

**Contended rows set the p99** below saturation. `hub_transfer` and `inspect` are 5% of the mix and
pass their pages from writer to writer. With 900 clients in a closed loop their median was 45 to
48 ms, against 16 ms for `scan`.

## A burst of TLS connections ended the writers' epochs

Every run that opened 450 connections per writer made five or six of the six writers lose their
epochs, four runs out of four. With 150 per writer none did. With 1,500 per writer they also stopped
listening, and two of the three load generators failed with "Connection refused".

Asio's `async_handshake` does the public-key operations in I/O handlers, which run before the loop's
request budget applies. One `poll` worked through hundreds of handshakes, and no heartbeat was sent
for over a second. `TcpStream::start_tls` now performs each step on the connection's fiber, which
waits in the request queue. After that, two bursts of 450 and one of 1,500 per writer ended no
epoch. Opening the 9,000 connections took about 20 s, during which the load generators used 4 to 6
cores each.

## Loading 100 GB

36 storage nodes of 2 cores and 24 GB of free disk, and six writers. The first attempt was abandoned
after 17 minutes and 45% of the data. It found two faults that no smaller load had shown:

- **Separators fell behind for good.** A writer posted 256 per transaction, and under bulk load a
  commit takes 100 to 300 ms, while three `COPY` connections made up to 3,000 leaves a second. Every
  batch then walked the unposted leaves, at 200,000 right links a second, and each separator needed
  a page read once its leaf had been evicted. A `SELECT max()` did not finish in ten minutes.
- **Two writers never caught up.** The log fetcher asked again after 10 to 160 ms, for entries of 2 to
  4 MB that took longer than that to arrive. The duplicates filled the link. One writer lost 17
  epochs. Timeouts now grow with the size of the replies.

The second attempt had 4,096 separators per transaction, such timeouts, I/O threads, 8 cores per
writer instead of 4, and two connections per region. It took 1,189 s with TLS and lost no epoch in
the first minutes, which is when they were counted. The changes were not measured one by one, and the
first two were later replaced by other code, with which 19 GB loaded in 215 s on 12
storage nodes, with no lost epoch and under 700 right links a second. 100 GB was not loaded again.
The later runs on that data used a build that was patched to read its older catalog format.

Regions that start on one empty table wait for each other. The first batch of each conflicts with
the region before it, which keeps splitting their common leaf. Twelve regions of 100,000 rows took
29 s, and one region 2.7 s.

## Pacing batches

With 36 storage nodes, a writer at 4,800 commits/s sent 17,000 frames a second, and its machine's
tunnel took 1.3 cores. A batch closed whenever the loop was idle, and it is a frame to nearly every
node. A minimum interval between batches was tried, one run each, in the order shown:

| Interval | 102 GB, 36 nodes, closed loop: commits/s | Frames/s per writer | 12 nodes at 40,000/s: p50, ms | Frames/s per writer | 12 nodes, closed loop |
|---|---|---|---|---|---|
| None | 32,300 | 13,000–30,000 | 19–22 | 17,000–23,000 | 93,400 |
| 1.5 ms | 37,200 | 18,000–23,000 | 18–19 | 10,000–11,000 | 110,800 |
| 4 ms | 43,400, from the writers' counters | 15,000–17,000 | 17 | 6,000–8,000 | 91,900 |
| **A quarter of the vote round trip** | Holds 40,000; drains a backlog at 44,000 | 16,000–27,000 | 15–16 | 10,000–15,000 | 102,700 |

The writers' caches were 400 MB in the first three rows, and the 12-node database of those rows was
only partly loaded. One writer lost two cores to steal time in several runs, the first row's included,
so the gain in throughput is uncertain. The halving of frames is not, and waiting did not raise the
median. A fixed interval would cost a loopback commit most of its latency, so it follows the round
trip.

## What did not help, and what is unexplained

- **jemalloc with `background_thread` and a decay of 120 s**, to avoid page faults and TLB shootdowns:
  99,900 and 102,900 commits/s against 96,200, 100,500 and 89,100, alternating. Not adopted.
- **First touches of memory** take 21% of a cold writer's loop on these machines, until its cache is
  full. Touching the cache's memory ahead of time was not tried.
- **A storage node's resident memory** rose from 0.7 to 1.1 GB in 30 minutes, in both such runs, and
  was 0.64 GB after a restart with a full block cache. Heap profiles three minutes apart showed 359 MB
  live and a growth of 11 MB, all in buffers that come and go. The guess is fragmentation under
  `thp:always`. A leak of a few bytes per commit is not excluded.
- **Too few clients.** With 250 per region, 40,000/s and 50 ms of cache lag, the backlog after a
  failover never drained, because each client has one transaction in flight. 600 per region were
  enough.
- **An idle storage node** sent 218, 571 and 2,119 frames a second among 6, 24 and 102, all progress
  reports and probes. Gossip now slows with the node count, and the last figure is 581.
- **Clients time out after 5 s** in the first seconds of some runs: a few on cold writers, and hundreds
  with 12 writers on empty tables. The cause was not found.
- **`cluster verify` once reported a storage node as not responding**, half a minute after a power
  loss of all nodes. The node had not restarted again, logged no error, and was up when next asked.

## Builds and targets

The figures of `docs/separate-machines.md` at `3563e5c` come from these commits. Three machines that
lost cores to steal time were replaced during the tests.

| Section | Commit |
|---|---|
| Throughput | 757c9da |
| More writers | 37a981f; 757c9da for 12 writers |
| Data beyond memory | About 45236cd |
| Thirty minutes | faba8e4. A heap profile of a storage node found no leak |
| Failures | 45236cd; 03b87b9 for the power loss of every node |
| Repair | 45236cd, then 12930e0 |

An earlier run of 12 writers, with a warm-up of 5 s instead of 22 s and one writer losing three cores to
steal time, gave 177,800 regional and 92,500 freight commits/s: no more freight than with 6. Its clients
also timed out as the regional run began.

| Target | Measured | Met |
|---|---|---|
| 200,000 freight commits/s at p99 25 ms | 103,000 to 113,000/s at p99 140 ms | No |
| Regional throughput 80% of linear | 80 to 85% up to 6 writers; 60% at 12 | Up to 6 |
| Freight never falls as writers are added | It rises at each step, from 29,900 to 133,400/s | Yes; level at 12 in one of two runs |
| 100 GB: 40,000/s at p99 25 ms | 40,000/s at p99 140 ms | The rate |
| A cold writer at full rate within 30 s | 10 s | Yes |
| 30 minutes: memory, log and p99 level off | All but a storage node's resident memory | In part |
| Failures: rate and p99 recover within 2 s | Slow replica: no effect. Writer: 6 s. Zone: 7 s | In part |
| 1,500 of 9,000 connections served again within 5 s | 3.0 s | Yes |
| Repair with no operator, at twice the usual p99 | In 169 s, at 1.8 times, and 13 times at its start. A second run lost its rate | In part |
| Restarts independent of the data size | Under 2 s at 9 GB, under 1 s at 102 GB | Yes |
