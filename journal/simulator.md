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
