# Changing the membership

Placement was a pure function of the cluster file, so a machine that died for good left its segments
at five replicas, and no node could be added. design.md section 4 proposes joint quorums: four of the
old set and four of the new. The [models](membership-model.md) checked the design below before it
landed.

## Options

None of the rejected options was built, so they have no figures.

| Option | Why not |
|---|---|
| Joint quorums | Every place that counts replies (votes, appends, elections, restarts, `sync_logs`, truncation) would count two sets, and `ReplySet` would need twelve incarnations |
| Treat the new node as a restart of the old one, with no further rule | The first plan. The proof of R1 to R3 assumes that the superseded process cannot answer a fresh request. A replaced node that is alive can: with two peers that missed the change, it gives a wiped fourth its three active peers, and the old set has a quorum again |
| Assignments as a gossiped map, merged by the highest generation, without a commit | Needs no quorum, but two nodes could replace three replicas of one group at once |
| Hand the replica over at once, and copy the pages afterwards | A planned move would run at five copies for the whole copy, which is hours at 2 TB |
| A version field in the few messages that depend on placement | Six messages needed one, each with its own comparison. One version in every packet, compared for equality, replaced them all |

## First design

[A handover](membership-handover.md) has since replaced its promotion. A move had two versions. The first names a learner, which copies the segment while the old replica
keeps working, and which can be cancelled. The second gives the learner the replica's index. From
there on it *is* a restart from an empty disk, which the protocol already survives, with two
additions: it registers with four peers instead of three (M3), and its fence waits for an entry of
the new version (M4).

Equality of versions costs the messages in flight at each change. Writers resend their entries at
once and re-execute their undecided attempts, and each node sends the membership ahead of its first
message of a version, so no timeout is normally involved.

A promoted node stops voting on all its segments until it has passed the fence. Gating each page
would have put a lookup on the vote path; promoting one node per version needs nothing there.

## Gaps per segment

A node used to have one gap for all its segments: it served no page and checkpointed no progress
until the whole copy was done. A learner must keep serving its other segments, so gaps became part
of the checkpoint, per segment. As a side effect, the refill of a wiped node survives a restart and
serves each segment as soon as it is complete.

Erasing a segment in the checkpoint that stops listing it looked atomic and simple. It is wrong: a
checkpoint that fails is retried, and the retry would erase pages that were imported in between if
the segment had come back. A separate pass erases whatever no checkpoint lists.

## What the model changed

It showed that a writer need not compare its version with the stamps of the entries that it applies,
since no packet carries an entry stamped above its own version. That rule was dropped before it was
written. It also showed that availability does depend on the planner: three promotions in one group,
none of them registered yet, never find four active peers.

## A wrong guess about latency during repair

On 36 machines, p99 rose above 1 s for 10 s after the first change of a repair. Every change shows each
storage node a gap in its commit notices, and a node drops the notices that arrive while it fetches.
The guess was that under steady load each fetch therefore ends in a new gap, for ever. A buffer for
those notices was written, with a script that loses notices under an entry every millisecond. The
old code passed the script too, in six runs of six: two fetches overlap, and it was back on notices
after about 15 ms. The buffer was dropped.

## A version that nobody heard of

The controller first read the committed membership only when it had a change to make. The reasoning
was that a version whose author crashed before announcing it would be planned again. A drain is not,
and neither is the cancellation of a move. A sweep of 100,000 seeds found this in 5: the drain had been
acknowledged, and nothing moved. The controller now also reads the tree whenever entries were applied.
