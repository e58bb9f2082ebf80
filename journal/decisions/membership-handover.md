# Moving a replica without lowering fault tolerance

## Problem

A promotion was a restart from an empty disk: the old node A dropped its log, and its successor N needed
four active peers. The documents admitted that N used up one of the three failures, and the simulator
and the models reserved it, so none of them could fail. With real processes, wiping a zone and one
more node at that moment left the writer waiting for a quorum although four disks were intact. Two
dead peers stopped commits too.

## Options

Only the last was built, so the others have no figures.

| Option | Outcome |
|---|---|
| The learner holds the log before the promotion | Its copy may lack the last entries that A acknowledged, and nothing shows that A has stopped. It needs A's word anyway, and then it can copy the log from A |
| A stops and passes its state to N in one message | A is rolled back, restarts with three peers that missed the version, and accepts entries. N and the other two peers then restart a wiped fourth without them |
| A counts as the fourth peer of the takeover | Survives two dead peers. But N's first registration supersedes A while N is not active, so three wiped peers could restart only all together (R4). Without a move, any one of them suffices |
| Peers send restart requests to A too | Every tally and the log copier would need a seventh node |
| N copies from A, and answers for it after asking A each time | Chosen. The peers' code is unchanged, and A only reports its state |

A stays in the membership as a retired node, so it also keeps its pages and `drain` waits. The optional
move of a group became a variant, whose first two alternatives have the released encoding.

The retired log was first to be frozen. Its last unchosen entry could then never be truncated, and would
retain the node's whole WAL while N copies pages. It follows the replicas instead.

## A successor that fails

At first, A was released when N was declared failed, so that N could be replaced. A script paused N past
that timeout and wiped three peers: only two logs were intact, and the cluster did not restart.

| Option | Outcome |
|---|---|
| A third node replaces N and inherits A | N may have taken over and acknowledged entries that A lacks, and would drop them. A's confirmation also says nothing about N's version |
| Wait for N | A dead N would block every repair of the group |
| A is promoted again, and N is retired | Chosen. It is an ordinary promotion, so M3 and M4 apply unchanged and no format changes |

M5 would void A's log at that promotion, although N may never have copied it. A therefore carries the
log into the new assignment. It still answers no peer before it has copied from N or taken over with four
peers. The models do not have this step.

## What remains

A group has one non-voter. If both A and N are declared failed before N has recovered, A is released to
make room for a learner, and that replica counts as lost. Avoiding this takes a chain of retired nodes,
and a takeover that each of them confirms.

Without A, N still needs four peers, because nothing distinguishes a dead A from one that is cut off.
A cold start in that window waits for A for the same reason.

## Checks

| Check | Result |
|---|---|
| Spin, seven configurations | No violation. Each of seven removed clauses gives a counterexample |
| Nine steps of a move, each with four losses and two ways to restart, and with two dead peers | 81 scripts pass |
| Mutations of M3, M5, M8 and R1 | 22 of 22 detected |
| 5,000 seeds that all move replicas, with three lost disks | No failure |

The log model reached its memory limit at 5.4 million states while N's exchange with four peers was
interleaved with three restarts; isolating it left 1.2 million. Its first form of R4 with six replicas
applied R3 to the retired node's reply, which the code does not. That showed when removing M5 gave no
counterexample. The truncation model first failed because it kept a learner's report across the
promotion, which M6 forbids.

## Excluding nodes

Images of three removed nodes and three empty members are a valid cold start of the first version. Only
the cluster file of the empty nodes can tell, so the check is in the connection, not in the membership.
`move-node` cannot commit anything, which puts its generation there too.

Inferring removals from the ids that a file lacks covers files of the first release. Passing such an
inference on would let one mistyped file exclude a live node for good, so only `removed_ids` spreads.
