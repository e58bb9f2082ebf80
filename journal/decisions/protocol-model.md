# Model checking the protocol

## Problem

The protocol replaces three safety mechanisms of the starting design: durable votes by votes in memory
with a fence, seals, ends and grants by one election, and the restart merge of segments by replay. The
earlier throw-away models covered none of that, nor votes composed with the log, numeric incarnations,
snapshots, truncation or schema changes.

## What the checking found

The first six came from reading the rules in order to model them. Each then became a switch, and spin
produced a counterexample with the rule as first written and none with the fix.

| Flaw | Effect | Fix |
|---|---|---|
| A read-only attempt released its votes while its predecessor was still voting | Dependency cycle of three transactions | W8 |
| "Other writers" in V2 could mean other slots | A deposed process validates a stale read | A writer is a slot and an epoch |
| An append or copy of a stale epoch could replace a prefix copied as chosen | An unchosen entry is served as chosen | L2 and L5 keep that prefix |
| C2 trusted an applied close marker, and an opening writer did not sync | A write under the old schema after the barrier | A `sync_logs` on both sides |
| A writer that skipped entries (T3) never ran W7 for them | Two commits on one base | A skip aborts all unappended attempts |
| A segment replica stopped counting as lost when it restarted | A truncated entry with no copy | It counts until it has checkpointed again |
| The page read failed whenever the direct successor was absent | `72000` for a current snapshot, when versions 1 and 3 arrive before 2 | Only a later image shows collection |

The last was found by spin alone, in 325 states, after the model copied the function from the code. That
check was itself the fix suggested for another flaw (serving version 1 after copying an image of 3).

The limit of three faulty replicas "at once" is too weak as worded. A restarting peer's reply is counted
whatever its incarnation, so a peer can reply from an intact disk, lose it and recover within one exchange.
The limit has to hold over the whole exchange (`R4_WINDOW`, 3.8 million states to the counterexample).

## Wrong guesses

- The rising promise in L5 looked like a liveness rule. Without it the old owner's append replaces a copied
  entry of a later epoch, and `sync_logs` misses a chosen entry.
- Three grants instead of four looked certain to fail with two successive epochs. They pass, because three
  and four intersect. They fail only when two candidates want the same epoch.
- Forgetting the promise at a restart was expected to break the composed model. With one restart it does
  not: two quorums share two replicas.
- Copying unchosen entries "all at once" turned out to be unnecessary.

## Making six replicas fit

| Step | Effect |
|---|---|
| Guards for each (epoch, index) instead of `select` and steps that change nothing, with `-O2` and no bounds checks | Three epochs, 587,784 states: 39 s to 7 s |
| Segment replicas apply logs only as far as needed, and unusable state is cleared | A chain and a rival: 228,031 to 3,951 states |
| Replicas stay interchangeable until they restart, and again afterwards | Election with a restart: 315,869 to 221,356 states; less than expected |
| Suspending everything during a whole restart | 315,869 to 237,649 states; dropped |
| Suspending everything during one exchange | Three restarts: over 8 million (unfinished) to 1.3 million states |
| Truncation: any report ever sent counts, and losses are not counted | Over 6 million (unfinished) to 3.0 million states |

Reachability checks are labels printed during the exhaustive search. A separate failing assertion for each
would have cost one more compilation of about three seconds per label.
