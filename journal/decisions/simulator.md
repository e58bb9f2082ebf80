# The simulator

## Problem

The promises must hold under any combination of crashes, lost disks and network faults. Real
processes reach few interleavings per minute and cannot replay one. The models check the rules, not
the code.

## Decisions

**Registers with unique values, not lists.** An appended list grows past the entry size limit and
changes the page layout as it grows. A register that is read before it is written names its
predecessor, so its final value gives the same total order in 16 bytes.

**Manifests for rows.** An absent key carries no version, so inserts and erases cannot be chained
that way. Each group of rows has a register that is rewritten with it. Groups share leaves, so a
lost update or a bad split shows as a scan that contradicts a manifest of the same snapshot.

**The wire observer checks invariants, not rules.** Counting four status reports before a "chosen"
claim would catch every quorum mutation at once, but would only restate the rule. The observer
fails when two nodes contradict each other, so a detected mutation shows real harm.

**One process per seed.** A failed `CHECK` then costs one seed and is reported with it. System time
is about a fifth of the total.

Cost: 0.09 to 0.14 CPU seconds per seed on a shared AMD EPYC machine, for about 4.8 virtual seconds
and 170 to 220 transactions; 1.1 s under AddressSanitizer. The profile is flat (`memmove` 6%,
allocation about 12%), so nothing was tuned. 200 seeds run twice in separate processes gave equal
trace hashes.

## Bugs found in the product

| Kind | Bug | Found by |
|---|---|---|
| Safety | A search through an undecided split reached spilled pages and reported their link as missing. When the split aborted, the parent pointed to uncommitted rows and hid real ones | 1 of 3,800 seeds, once the spill threshold was an option |
| Safety | A damaged WAL frame that had replaced an entry brought the old entry back under later ones, and it was served as chosen | Reading the replay code, then a script. No seed reached it |
| Safety | A speculative attempt that only read a page survived a schema change of that page's tree | Reading. Not reproduced: it needs the SQL layer's cached definitions |
| Liveness | Unchosen entries counted towards `max_log_bytes`, so a full replica refused the marker that would decide them | 6 of the first 1,000 seeds, some of which also had the invalid sizes described below |
| Liveness | A closer died after its grants. The idle writer's heartbeats prevented another election, and restarted nodes never passed their fence | 1 of 5,000 seeds |
| Liveness | A replica that could not append never saw the close marker, and closed the log again and again while a writer tried to open it | A script written for something else |
| Liveness | The lowest turn notice started a turn, so one lagging replica made a loser use its 100 retries in 115 ms | 1 of 1,000 seeds, without faults |
| Liveness | A loser that queued during another local transaction's turn was granted at once, with the same result | 2 of about 9,000 seeds, without faults |
| Liveness | Page copy chose a random peer per request, and waited 500 ms for each one that was down | 1 of 4,000 seeds |
| Liveness | Restarted replicas waited for an attempt that waited for their votes. A longer vote timeout for busy replicas stretched that from 1 s to 4 s | 1 of the 200 quick seeds |
| Wrong error | An aborted spill failed with `57P03` although a quorum was available | 1 of 5,000 seeds, without faults |

## Mistakes in the simulator

- The page oracle compared encoded images. A replica may serve a page's first redo as its image, so
  92 of the first 100 seeds failed. It now compares the decoded pages.
- Seeds drew `max_log_bytes` below `log_retention_bytes`, which blocks appends while any node is
  down. The option now documents the constraint.
- The 5 s progress check used the hot counters while clients were still running. Executions of 2 s
  or more (a sleeping body, a cache of one page) were queued ahead of it, and it failed with nothing
  wrong. It now uses a page of its own at once, and the counters after the clients have finished. The
  timeouts for draining clients and for convergence went from 20 s to 300 s and 120 s, because a seed
  can move a thousand pages one at a time.
- Seeds without faults drew tiny size limits. A redo buffer of a few KiB refuses votes for more than
  a second, and a tiny retention makes a slow writer skip and reopen its epoch. Both are intended
  back-pressure, so such limits now count as faults.
- A rolled-back disk is silent, so unreachable replicas must count towards the limit of three while
  one exists. With wiped disks only, they need not.

## Review of the relaxed checks

The reviewer wrote neither the product nor the simulator. To see what the relaxations hid, 34,000
seeds ran with the progress check back on the hot counters, and printed the time of each phase.

| Relaxation | Verdict | Now |
|---|---|---|
| The 5 s check used an uncontended page | The old test was wrong, and its replacement too weak. Four seeds waited 5.3 to 6.8 s, all with a cache of one to three pages, and all pass once executions are excluded. But the replacement accepted a 300 s stall on a failed writer's pages, and never wrote them while the other writers were down | The counters are checked again at once, also by the lone survivor. Time in which a transaction executes does not count |
| Drain timeout 20 s to 300 s | The same. Drains took up to 36 s. Those traced were queues of executions that took seconds each | 5 s without any execution |
| Convergence timeout 20 s to 120 s | Both were wrong. One wait of about 50 s was a steady page copy with `transfer_bytes` 735, but another was the B-tree bug below | 20 s without a page copy |
| Tiny size limits only in seeds with faults | The test was wrong. The limits are not configurable, their effect is the documented back-pressure, and 85% of seeds still draw them under every other check | Unchanged. A storage node now checks that `max_log_bytes` exceeds `log_retention_bytes` |

The first version of the new bounds excluded only the clients' executions, and failed three of eight
slow seeds. In each, a writer was fetching pages throughout, and the oldest claims were those of tree
maintenance, so page fetches count as execution too. With the owner's lease raised from 1 s to 8 s,
54 of 200 seeds fail, two of them on the counters after passing on the uncontended page.

The review found two bugs that no seed reports, because seeds check progress and memory only after
the faults end:

- With three hung disks, votes still succeed. Attempts beyond the eight entries in flight won and
  then waited without a timeout, so their clients got no answer. They now get `57P03`.
- A replica with a hung disk restarted its page copy at every skip, and queued a 4 MB import each
  time. On real processes, during 240 updates of 10 MB, its resident memory went from 836 MB after 40
  updates to 968 MB and was still rising. With the fix it stays at 851 MB. A replica with a full disk
  stays at 800 to 850 MB, and a healthy one at about 600 MB.

The restored convergence bound then failed one seed, in which posting separators took 53 s. The
first guess was another slow but healthy transaction, and excluding page fetches from that bound made
the seed pass. The trace, however, showed descents through 25 levels in a tree of at most 256 rows.
An inner page held only two or three of the longest keys, and a split could leave the page that took
the insertion full, so in some orders every insertion split every level. On real processes, inserting
2,000 descending keys of 1,804 bytes failed after 21 s with "tree has been dropped". An inner split
now leaves two children on each side, which needs a key limit of 2,000 bytes instead of 2,048, and
the statement takes 0.3 s. The bound stayed as it was. The 120 s timeout would have hidden this bug.

## Review of the replacement checks

A third engineer, who wrote neither the checks nor their replacements, reviewed those of 696d868.

| Check | Verdict |
|---|---|
| 5 s for the counters and for the clients, without executions | Too weak. Any client inside a transaction body stopped the clock for up to 300 s, also one that was waiting for a stalled page fetch, which the original 20 s bound would have reported. Now only a program's own pause, a page that arrives and a spill that is appended stop it |
| 5 s for a page of the writer's own | As strict as the promise: nothing is excluded |
| 20 s for convergence, without page copies | Strict enough. No time is promised, only a copy reply stops the clock, and a copy that never ends fails after 300 s. It can fail: see the seed below |
| Tiny size limits only with faults | Agreed. The limits are still not configurable |

To test the first verdict, one in 16 hedged page fetches was delayed by 30 s. Of 400 seeds, 9 failed with
the old check, none of them on the clients' bound, and 48 with the new one, 38 of them on that bound.
Without the delay, the new check passed 8,000 seeds. One of them, 7104247, failed on convergence: six
writers competed for the same background transaction, which took a step every 1.5 s.

The reviewer's first version overlooked spills, and after a merge it failed quick seed 139: with a tiny
`max_log_bytes`, a transaction appended new pages every 0.4 s and waited for a checkpoint in between.
An entry with new pages now stops the clock for 0.5 s while a client is inside a body. The figures
above are from before that change. After it, and after other merges, 3,000 new seeds passed, and the delay
failed 39 of 400 seeds, 23 of them on the clients' bound.

The cap of 300 s stays, because one of those seeds excluded more than 80 s from a single wait. It still
hides a finite livelock in which pages keep arriving.

## Mutations

| Run | Mutations | Detected | By one of 500 seeds | By a script |
|---|---|---|---|---|
| First | 48 | 38 | 29 | 32 |
| After more scripts, shorter and denser faults, blocking by type and link, and provoked elections | 53 | 52 | 35 | 45 |

The miss in the second run was R2 (activating without the peers' entries). The fix for repeated
closing had masked it in its script, which now also hides the gossip, and detects it again.

Five hundred seeds miss most rules that matter only after two or three coordinated failures: R1 to
R4, V6, and clauses of L3, L5 and T1 to T3. They also miss W4 and W8, which need one attempt's votes
delayed in one segment. Scripts carry those. A large number of passing seeds is therefore weak
evidence about these rules, and a change to them needs a script or the model.

One clause has no mutation: L2's refusal of appends below the promised epoch. L3 does not count such
a replica, and L5 lets it copy the same entries anyway.

## The run of 100,000 seeds

Three seeds missed the 5 s recovery bound on the uncontended page; `docs/testing.md` lists them. The
first two pass with `max_log_bytes` at its default. The third does not. In its trace every log copy
request goes to a node that is down, for two merge timeouts of 2 s; the likely reason is that
`LogCopier` never forgets a peer's position. Neither the checks nor the seeds were changed.

At the same commit, `promise_check run --rounds 4` passed all 23 scenarios.

| Seed | Cause | Fix |
|---|---|---|
| 10066044 | A full log waited for four periodic checkpoints, once per 41 KB | A full log requests checkpoints |
| 10054615 | Three replicas copied pages, so no four had a checkpoint | T1 also drops what all six have consumed |
| 10089213 | Restarting replicas asked a dead peer for 2 s, then paid both grace periods again | A peer is asked once per report. The merge times out after 300 ms without growth, and only registers again |

For the second, counting any four replicas that have applied an entry was rejected: with two of them
copying, the entry's pages would be complete on only two. Raising `max_log_bytes` only moves the stall.

## Pages that are never freed

A final check that every page is reachable or freed was added with [the spill registry](spilled-pages.md).
Eleven of the first 600 seeds then failed, for two reasons:

- Writers polled for pages to free every 500 ms, in step, split the vote and slept, for ever. The
  interval is now random. Freeing dropped trees had the same fault.
- A maintenance transaction that held a turn on the registry spilled, and waited 5 s for its own turn
  to expire. Maintenance no longer spills.

Two more seeds of a later sweep converged too slowly, because all writers raced for the same entries. One
of 10,000 stalled for 5 s at a time: a batch of merges queued for the registry and for user pages, on
which a large transaction had its turn while it needed the registry. A batch now covers one tree.

## A change that hid a mutation

After oversized replies were replaced by announcements, the L5 mutation was no longer detected. Its
script set `transfer_bytes` to 1, so the replies that it held back carried no entries any more.

## A false alarm of the page oracle

At `4280bef`, seed 3293 failed with "version 9 of page 1c does not follow from its base". Speculation, the move of a
view to a sync point and redo that does not apply were suspected. The trace cleared all three.

Version 8 was durable on four replicas, and the next claimant had evaluated L3 from their `WatchReply`s. Its own
commit of version 9 was announced, while the author of version 8 had received only two reports. The run ended
14 ms later, so the observer, which learns only of announced entries, had a gap.

The final checks now wait up to 5 s for the observed entries to include their dependencies, and fail otherwise.
Evaluating L3 in the observer was rejected, because it would then share a wrong L3 with the product.

## A move that broke a writer's quorum

Near `5ce2d03`, five of 72,000 seeds missed the 5 s bound: 1024558, 1520423, 1522177, 1625460 and 1922351.
The contention scheduler, R4, the log handover, page repair and delayed commit notices were suspected,
all wrongly. In each seed, a rebalance or a drain was still running during the lasting partition. It
promoted a node to which one writer had no direct link, which left that writer three replicas of a group.
Member statuses are relayed, so every node looked ready to the planner.

The planner now defers such a promotion, by the `LinkReport`s that its writer already receives. A node
that it does not hear directly counts as linked to no writer. The cost is that a drain can wait for a
failed link. The repair of a failed node does not wait, and can still break a writer's quorum.

| Option | Verdict |
|---|---|
| Exempt every writer that loses its quorum from the check | Rejected: it would accept an outage that an optional move causes |
| Wait for the moves to end before blocking links | Rejected: it removes this case from the seeds |
| Add each node's links to `MemberStatus` | Not needed. It would only defer fewer promotions |

Link reports can take 800 ms to show a failure, and in two of the seeds the promotion came 195 and 367 ms after
the blocking. No planner can avoid a link that fails just before its commit, so the check was wrong there.
When a promotion breaks a quorum in the first second, the test now unblocks that writer's links to the
promoted node, and the writer must still commit within the bound. The planner does not move a replica
back to restore a writer's quorum.

With both changes on `5ce2d03`, all five seeds pass, and only 1522177 has a link unblocked. With the new
check alone, 1024558 and 1625460 still fail.

## Four failures in 204,000 seeds

At `1bb2cbe`, seeds 51600190 and 52006428 reported that a replica had collected a version that no writer
had released. S9 and page repair were suspected, wrongly. The oracle counted only heartbeats as releases,
but a writer without an epoch sends only `SnapshotHold`, which carries the same oldest snapshot. The oracle
now counts both. An independent review agreed, and noted a gap that both versions have: the oracle unites
the releases of all writers, so only the scripted tests check retention for each writer.

Seed 50906010 was still freeing abandoned spills, one entry per transaction, when the 20 s for convergence
ended. With 100 s, tried once for diagnosis, it passes every final check. The bound is unchanged, because
the fix belongs in `SpillRegistry::reclaim_pages`.

Seed 50910589 starved a one-shot transaction on one writer. Its body slept for 19 ms in every execution,
which neither ends a time slice nor counts as long. So its turns were shared, and those do not exclude the
own writer. The third loss to the own writer now makes the turn exclusive. The period first suggested a wait
for the next tick, and the isolation level had no part in it.

Two mutations survived at the same commit. The test of M6 slowed the store for only 1 µs after its request,
and most scans started later than that; with 2 ms, about half of the rounds expose the mutant. The mutant of M8
had come to differ only after an operator removes the successor, which no script did.
