# The promise check

## Problem

The simulator and the model share their author's assumptions with the code. The promises also need
a check that knows only what a client knows, on real processes. A check that passes proves little
unless it is shown to fail.

## Choice

List-append histories: a read returns a key's whole write order, so an unknown outcome loses no
information and the dependency graph needs no search over orders. Registers with a version column
were considered and not built, because a lost reply hides which write made a version. Each key takes
48 appends, to keep rows and histories small. Most key slots are cold on purpose: a key that lives
for under a second cannot reveal a second of staleness.

## Can it fail?

All scenarios passed on the first version of the database that ran, which was suspicious. So safety
rules were removed one at a time in a scratch copy, with three rounds of one scenario each.

| Removed or weakened | Scenario | Result |
|---|---|---|
| The 1 s bound | `isolate_writer` | 10,121 staleness violations |
| `sync_logs` for strong reads and new connections | `lag_one_writer` | 7,069 strong-read and 6 read-your-writes violations |
| `sync_logs` takes the lowest of four replies | `delay_messages` | 4 strong-read violations |
| Three votes win | `no_faults` | Writers abort on a failed `CHECK` |
| Stale bases are accepted | `lag_one_writer` | Writers abort on a failed `CHECK` |
| Three replicas choose an entry | `stall_disks` | 3 commits without a quorum, 1 strong-read violation |
| Read votes conflict with nothing | `no_faults` | 1 serializability cycle |
| The voting fence after a restart | `roll_back_storage` | **Missed.** `restart_all_storage` was added: a lost commit and failed `CHECK`s |
| Results wait for undecided predecessors | `no_faults`, `delay_messages` | **Missed**, because plain reads never see undecided versions. With a write that matches no row added to some readers: 74 violations |
| A cold start needs three non-empty disks | `wipe_current_replicas` | **Missed** while the last current replica was only delayed. Failed `CHECK`s once it is paused |
| A restarting replica waits for its merge | `wipe_current_replicas` | **Still missed.** The likely reason is that gossip fills the log before any election |

Another gap showed in the counts: `isolate_writer` recorded one `57P03` in a whole run. Writing
clients were all waiting for a commit on the isolated writer, so nobody read from it. Each writer
now has two clients that only read.

## What it found

No wrong answer or lost commit in 22 scenarios of 5 rounds and 22 of 3 rounds (1 ms between zones,
16 MiB caches). Two liveness faults appeared without any injected fault, both on a busy machine:

- The 100,000-row commit of `pgbench -i` got `57P03` once, on 2 shared cores.
- With 16 MiB caches, a COPY batch of the freight load got no answer for 300 s in 1 of 23 loads, and
  another load took about 4 minutes instead of 5 s. The first guess was a livelock between writers.
  The counters of a stalled load showed otherwise: one writer followed about 450 right links per
  second and fetched an old page version from storage for nearly every one.

## Failover measurement

With 300 clients at 10,000/s and a load average of 35 or more, even the run without a fault had a
latency of 1.1 s once, and fault runs reached 4.2 s with gaps of up to 183 ms in other regions. The
figures in `docs/guarantees.md` use 120 clients at 5,000/s, where the runs without a fault are clean.
The gap after SIGKILL grew with the clients that reconnect on one thread: 128 to 151 ms for 20, and
355 and 730 ms for 50.

## The load generator's cost

Against PostgreSQL with 120 clients and the regional mix, in single runs on a shared machine,
`quorate bench` used 61 µs of CPU per commit on one thread and 96 µs on six. pgbench used 144 µs.
About three quarters of its samples were in the kernel, most of them waking the server, so the
user-space path was not tuned further.

## Membership change

Of the promises in `docs/`, only those about moving replicas and changing writers had no recorded
history; `MembershipTest` checks invariants and has no fault during a move. Seven scenarios now run
on nine storage nodes that replace a silent one after 3 s. They end with `cluster verify`.

The copies of a small database take milliseconds, so a random kill nearly always fell between two
steps. In half of the rounds the learner's messages are therefore delayed by 100 ms.

| Removed in a scratch copy | Scenario, 2 rounds | Result |
|---|---|---|
| M6: the gap of a newly stored segment | `replace_destroyed_storage` | A writer aborts on a failed `CHECK` |
| M2: the gap in the notices after a change | `kill_during_moves` | Writers abort on a failed `CHECK` |
| M1: dropping messages of another version | `replace_isolated_storage` | **Missed.** The likely reason is that two stale replicas form no quorum, and learn the version at the first contact |

The scenarios found one fault, in the commands: a local cluster kept a removed writer's directory,
and could then not start a new writer of that name in another zone. See also [the review](review.md).

Still without a recorded history: `move-node`, transactions large enough to spill, schema changes,
and cancelled commits. Tests in `tests/cluster` or the simulator cover each.

## The run at bba6d44

Each of the 31 scenarios ran with the default settings and `--seed 11` on a machine of 8 cores. Thirty
passed, with 4.6 million recorded transactions and 5.9 million freight commits. `add_and_remove_storage`
stopped when a new node found its port, 16438, in use; those machines reserve the ports from 16384 up.
It passed with the same seed on the development machine.

## After the first release

| New promise | Check |
|---|---|
| Writes act on current data | History: a committed transaction that may write, and any empty `FOR UPDATE`, must show every append acknowledged before it began. The constraint load sends ten dependent statements through two writers in turn, and expects exact counts and errors |
| Index entries and generated keys are placed at the commit, also with replay | Half as many clients again use a second table, with a serial key, only through two indexes. Three in four replay, and their last append returns no row, so that a replay can succeed |
| Unique and foreign keys hold, and so does locking code for `READ COMMITTED` | The constraint load races on 12 keys, with savepoints and index builds. Later writes erase the evidence within milliseconds, so a final `verify --tables` would miss it; the clients check snapshots as they go |
| Absent nodes cost only time | `pause_current_replicas`, `cut_random_links` |
| A move does not lower fault tolerance | `lose_zone_during_moves`, `kill_two_during_moves` |
| Damage on every replica is repaired | `damage_all_replicas`. Every scenario now ends with `verify` and `verify --tables` |
| Beyond the limit, the cluster refuses; a forced restart with four intact disks loses nothing | `exceed_loss_limit`, `force_restart` |

| Removed in a scratch copy | Scenario, 3 rounds | Result |
|---|---|---|
| W11: the vote on a foreign key's parent or children | `lag_one_writer` | A child without a parent |
| W10: confirming a one-shot transaction that wrote nothing | `lag_one_writer` | 159 current-write violations |
| R4: waiting for a silent peer for more than 1 s | `pause_current_replicas` | The cluster reports lost commits |

Two of the first failures were the checker's own. "One winner" rejected a blind append that a replay
had rightly repeated. And the last `pg_xact_status` lookups were skipped in half of the tries, so on an
overloaded machine 287 ids were never asked for.

## 20,000 commits per second on 8 cores

Single runs without faults, with 900 freight clients unless stated, and at least 21,900 writes
offered per second:

| Freight settings | Commits/s |
|---|--:|
| The check's own mix with regional routing and 256 MiB caches: 20% interactive, with a hot row | 1,799 |
| The same with no interactive transactions | 23,720 |
| That with 3 writers of 2 threads | 18,969 |
| That with 32 MiB caches | 8,982 |
| 6 writers, 1 GiB caches, half the recording clients; 1,500 and 3,000 freight clients | 27,377 and 14,812 |

Interactive transactions on the hot row probably set the first figure, since each needs a turn to
itself. Even without them, the rate stayed at 11,000 to 15,000 after writers had been killed, probably
because clients do not return to their region's writer. `--plain-freight` drops the hot row and the
tracking reads, and mostly regains 20,000. A low rate first failed the scenario, which threw its
history away unchecked; it is now only reported.

## The run at 1bb2cbe

No run of this commit failed.

| Run | Scenarios × rounds | Recorded transactions | Rounds begun at 20,000/s or more | Mean rate |
|---|---|--:|---|--:|
| Defaults, seed 13 | 38 × 6 | 4,914,480 | 0 | 1,582 |
| High rate, one thread per writer, seed 12 | 38 × 8 | 3,162,559 | 280 of 304 | 16,818 |
| High rate, two threads per writer, seed 14 | 19 × 4 | 1,068,677 | 70 of 76 | 15,533 |

The means of single scenarios in the second run were 7,192 to 31,982; many stop all commits on
purpose. `lose_zone_during_moves` began none of its rounds at 20,000. It passed again on a faster
machine, with four rounds begun at 20,154 to 23,753. The constraint load checked 130,860 snapshots and
407,349 dependent writes in all.

The check found no fault of the database in this round. The one that [the review](review.md) found
needs a transaction that inserts and deletes one key, which the list workload never does.

## Review of `may_be_replayed_after`

"One winner" assumed that an interactive transaction keeps the snapshot of its first answer. With replay, a
[contended write](../../docs/transactions.md) now moves it to a newer one, and the check failed in 3 of 16
runs. In each history the loser had turned replay on, its append followed the winner's, and no other check
failed. That is the documented replay, only before the commit instead of at it, so **the old
check was wrong**. Sessions without replay, which are promised an error, are checked as before.

**The replacement was less strict.** It excused any replayed loser whose results included the winner, even a
result that had arrived before the winner sent `COMMIT`. That is a dirty read, and its own unit test accepted one.
"No aborted read" missed it too, because it compared with the end of the reader's transaction. Histories now
record when each result arrived, and that check uses this time. It thus also covers readers that roll back
or never write, which the old check did not.

## Named locks, threads and restore by time

| New promise | Check |
|---|---|
| An advisory lock excludes, and its holder sees the last holder's commits | The constraint load reads and writes a limited count under one, mostly in two separate transactions |
| `SKIP LOCKED` gives a row to one worker | Workers replace jobs, whose count must stay constant |
| Statements that wait or restart, rebased executions (W13), deferred index writes | The existing checks. Each summary now has the writers' counters: 722 waits, 274 restarts, 1,323 rebases and 38 deferred batches in 16 s without faults. The batches probably all belong to the initial load, so faults do not reach them |
| Cached version directories | No new promise. The damage scenarios and `verify` apply |
| A restore by time holds exactly the commits until then | A directed case only |

These directed cases ran once, on three writers of four threads. None found a violation.

| Case | Result |
|---|---|
| One-shot transfers, serializable write skew, unique and self-referencing foreign keys, each on one leaf | 3,375 consistent snapshots, 119 rebases |
| Restarts after `nextval`, `random()`, `now()` and `set_config`, at three isolation levels, with and without replay | In 1,880 restarts, every stored row was the one returned |
| A lock holder disconnects, is cancelled or is terminated during a delayed commit, or loses its quorum | The next holder's first read was final |
| A paused writer resumes with DDL, `setval`, a bulk insert or `COMMIT` from sessions whose locks have passed on | None took effect |
| Restores to six times around a delayed writer, a killed one, three wiped replicas and a backup during their repair | No acknowledged commit missing, none from later, balances equal to transfers |

| Removed in a scratch copy | Scenario, 3 rounds | Result |
|---|---|---|
| W13: the comparison of the entries used | `no_faults` | Lost updates |
| N1: waiting for an earlier request | `no_faults` | 4 bookings of one vehicle |
| W13: the check of scanned trees, or of other leaves read | `no_faults` | **Both missed.** The likely reason is that the small one-shot writes rarely depend on such a read |
| N2: the test of a lock's epoch | `pause_writer` | **Missed.** The paused writer must hold the lock, probably too rare for three rounds |

The simulator's mutation list has all five.

## The run at fa39289

No run of this commit failed, and none was repeated. The binaries had its source, but were compiled without
the recorded profile, so the optimized release build itself was not checked.

The last high rate was capped by the offered 32,000/s and by CPU. It is now a closed loop of the regional mix,
which has no hot rows, on three writers. Faults, checks and the pause between rounds are unchanged. These are
mean commits/s in single runs of four rounds, each row on one machine:

| Scenario | 3 writers, 1,200 clients | 600 clients | 2 threads per writer | 6 writers |
|---|--:|--:|--:|--:|
| `isolate_zone` | 51,533 | 46,502 | 41,196 | 41,599 |
| `pause_writer` | 47,682 | 41,520 | 40,019 | 40,923 |
| `kill_storage` | 41,016 | 33,773 | 33,435 | 29,013 |
| `random_faults` | 28,101 | 22,417 | 20,918 | 22,088 |

Without faults, the regional mix reached 54,974 and the freight mix 36,872, on different machines. The new
means are therefore not comparable with those at 1bb2cbe.

| Run | Scenarios × rounds | Rounds begun at 20,000/s or more | Mean rate | Scenarios with a mean of 20,000 or more | Rebases | Restarted statements |
|---|---|---|--:|--:|--:|--:|
| Defaults, seed 23 | 38 × 6 | 0 | 1,724 | 0 | 53,109 | 14,178 |
| High rate, one thread per writer, seed 22 | 38 × 8 | 295 of 304 | 24,188 | 21 | 0 | 1,623 |
| High rate, two threads per writer, seed 24 | 38 × 4 | 151 of 152 | 24,279 | 26 | 99,009 | 1,098 |

The last two columns omit what killed writers had counted. One slow machine had 7 of the 10 rounds below
20,000. In all, the constraint load checked 88,374 snapshots, committed 57,863 times under an advisory lock, and
replaced 57,340 jobs.
