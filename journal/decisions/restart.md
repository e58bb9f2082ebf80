# Restarting a log without trusting time

## Problem

R4 let a replica restart from three peers of any kind after one second. Two restored disks and two
lagging replicas then formed a quorum while the two current ones were paused: 90 of 180 commits
vanished without a log line. The simulator and the model had missed it because both counted an
unreachable node towards the limit of three, which was the rule's own assumption.

## What can prove that the replicas present are current

A chosen entry is on four replicas. Two may never have had it, and three may have lost it. An active
replica has lost nothing, so three active peers include a holder. With at most two active ones, any
five replicas can be the two and the three. Only all six are enough.

| Further evidence | Verdict |
|---|---|
| A disk that knows it is empty uses up part of the limit | No gain. With three such disks, the other two present may be the two that never had the entry |
| A mark written at a clean shutdown | Unsound. Copies are usually made of cleanly stopped nodes |
| Inode numbers or creation times of the WAL files | Unsound. A volume snapshot keeps them |
| A running writer vouches for its own log | Unsound. A close marker that replaced its last entry may be on the three old disks and the absent one. It also says nothing about the other 15 logs |
| The WAL's position in shared memory, which outlives the process | Not built. It is wrong once the node has run on another machine, and does not help after a power loss, the common reason for four restarts at once |
| Only the page store is damaged | Used: the log replica stays active |
| WAL damage that later records make irrelevant | Used: a later state record, and a later entry or an empty log, fix the state exactly |
| The node that a promoted replica replaces | Used (M3) |
| An applied position, in a page store or a writer | Proves loss, never its absence. Used for E1 and E2 |

## Other reliance on time

For each kind of timeout in `protocol/`, `storage/` and `writer/`, the question was what happens if it fires at once or never.

| Timeout | Finding |
|---|---|
| Replies of restarting peers expired after 50 ticks | Safety relied on it. Peers could each reply from a lost disk and then recover, so that one exchange held more than three lost disks. A paused requester has no ticks. The exchange is now repeated until the same five processes have answered twice, so that all ran at one instant |
| Owner leases, election and merge timeouts, the handover timeout | They only start an exchange whose quorum decides |
| Votes | Never released by time (V4). A writer's timeouts abort only unappended attempts |
| Storage forgets a silent writer's snapshots | The read fails (S7) |
| Claims, turns, S8's 100 ms | Hints, or an older consistent snapshot |
| S4's second | It is the staleness bound itself, and needs a monotonic clock that runs while the process is paused |
| Replacing a silent node | The membership rules assume that it is alive. If a retired node and its successor are both silent, M8 waits for an operator to remove the successor |

## Evidence of loss

The earlier check compared a checkpoint with the first `sync_logs` by position. A close marker in a new
epoch is a higher position with a lower index, and usually came first. Now:

- Checkpoints travel in the restart replies, so rolled-back logs never become active and write no marker.
  Putting the right WALs back then needs no repair.
- Each `sync_logs` round of each node requires targets that can extend what it had received, by epoch and index.
- An entry must be able to follow the last one received: only a marker changes the epoch.

A witness that stays away until the new history is longer, and has been truncated past its position, sees
none of these, and a script showed it skipping to the new history. A hash chain would not help, because a skip has no
predecessor to check. Replicas now keep where each truncated epoch began, in a WAL record of its own, and send the
relevant start with a skip. That misses a new history which reaches the witness's index in the same or a lower epoch,
as it can if the rollback also undid epochs.

### A witness without a checkpoint

Seed 900059 served a stale strong read. Its only witness had a damaged block under the checkpoint key, so it
started as if it had applied nothing, although its pages held versions from entries 70 and 71 of a log that now ended at 65.

| Option | Verdict |
|---|---|
| Have the test keep its witness undamaged | Rejected. The node does hold evidence |
| Let the scrubber report origins | It skips incomplete segments, and takes up to a day |
| Read every page before the log replicas start, for E1 | Damage to the page store would cost a log replica for hours |
| Read every page in the background, for E2 | Chosen. The record of the damage stays until a checkpoint includes the origins, so a restart scans again |

An origin has no epoch. It therefore proves nothing once the new history has reached its index, and it cannot be
matched with a forced restart: such a witness halts the cluster instead of being fenced.

With the checkpoint of every witness damaged on purpose, 1 of 900 seeds failed. Its witness stored no segment, so no
node held any evidence. A witness that lacks a segment now keeps its checkpoint.

Seeds 801030, 900028 and 1000420 lost every WAL, and so the membership. The nodes refused without a reason,
and now report a page store without a WAL.

## The operator's command

| Option | Verdict |
|---|---|
| A membership version that removes the absent nodes | Versions are chosen by commits. The absent nodes may hold another one with the same number |
| Fence node ids | The id must return with an empty disk, and writers and page stores hold lost entries too |
| Fence by content | Chosen. The restart records where each log was cut and skips 4,096 epochs. Any disk can then decide for itself whether it holds a discarded entry, and one that holds none rejoins |

Letting a running writer adopt the restart would need its acknowledgements, targets and cache reset.
It executes itself again instead. The margin was first 65,536 epochs, until it turned out that
transaction ids have room for only 262,144.

The ends of the logs need not be a closed snapshot: a lagging replica can hold an entry of one log
without the entry of another that it builds on. Cutting the first log back would destroy an
acknowledged entry, so the command refuses and names the node.

With node ids duplicated on empty disks, both sides of a partition can be forced. No rule can prevent that
while one disk can be salvaged, because each side looks like a salvage. But two restarts from equal disks were also
equal records, and so one history: in a script, a disk of one volume joined the other, and a strong read returned its
commit. Each restart now has a random id.

## Failures on the way

- With all five peers required, a cold start during a move never ended (seed 103): M3 kept the promoted
  replica from answering, and its takeover needed four active peers.
- Ignoring restart requests until the page store had opened added a retransmission, 100 ms, to every start.
  The exchange now starts when the store opens.
- The model's cold start had been reached with two restarts. It now needs four, and so its own cases.
  With a fifth restart and the repeated exchange, the search ran out of memory after 44 million states without
  a violation. The repetition therefore rests on the argument above, not on the model.

## WAL damage

A frame is written only after the previous one is durable, so an intact frame with the file's salt after an
unreadable one proves damage. An unreadable last frame cannot be told from a torn write: it is logged, and counts
as a rollback. Replaying the frames of a file whose first header is destroyed was rejected, because the salt is what
keeps a stored value that looks like a frame from being replayed.
