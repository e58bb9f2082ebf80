# Model checking membership change

## Problem

A replacement looks like a restart from an empty disk, except that the old node may keep running,
unaware, together with stale writers and wiped peers. The design was modelled while it was being
implemented. Below, A is the retired replica, N its successor, and P1 to P5 are the peers. This was
the design without a [handover](membership-handover.md).

## Flaws

Spin found the first. The others came from reading the rules in order to model them. Those with a case
then became a switch, for which spin produces a counterexample.

| Flaw | Counterexample | Outcome |
|---|---|---|
| R4 counted N before its takeover (`M3_SILENT`) | P1 restarts and registers incarnation 1 with N, P4 and P5. It reports an entry, loses its disk, and queries A, P2 and P3 at the old version. The sets are disjoint, so it takes incarnation 1 again, R3 keeps its old report, and the entry is chosen with three copies | N answers no restart request until it has taken over |
| The limit of three counted only the current replicas (`R4_RETIRED`) | After the takeover, P1 and P2 are rolled back and cut off with A and P5. R4 sees enough non-empty disks and revives the old version | No rule can tell this from a legitimate cold start. A rolled-back disk counts in the version that it holds |
| A back link could bypass an entry of the old version (`M2_BACK_LINK`) | An entry writes only a segment that N does not store yet. N adopts the version before applying it, so it is not in N's gap, and the next notice links past it | The writer resets its back links |
| A complete learner counted as recovered when promoted (`M4_RECOVERY`) | A writer at the old version commits after the promotion. A and three peers checkpoint the entry, it is truncated, and those peers lose their disks | N counts as failed until it has checkpointed through its fence |
| The design claimed not to depend on the controller | Three promoted replicas never find four active peers, so every `sync_logs` stops without any fault | M7 |
| A reply computed under one version could be sent under the next | A reassigned node's old status counts at its new index. A scan that overlaps an erasure offers an empty segment as complete | Such replies are cancelled |
| A damaged WAL could lose a membership and keep later entries | A replica at version 1 holds an entry stamped 2, which M4 assumes impossible (`M1_ENTRY`) | M5 discards such logs |

The reason for four peers was confirmed. With three, A, P4 and P5 restart a wiped fourth, and a
`sync_logs` at the old version misses an entry. Counting restarting peers among the four takes three
restarts to fail.

## Rules that were not needed

- A writer was to wait until its version reached every stamp that its opening `sync_logs` applied, and
  markers were to inherit stamps. No message holds an entry stamped above its own version, so M1 and C3
  already imply the wait.
- Discarding `sync_logs` rounds is implied by M1, because a round's request is never retransmitted.
- A promoted replica needs either a new fence or the stamp of each open log, not both. The model passed
  with each. With a new fence, votes do not need M2's abort; the code uses the stamp, and they do.
- T1 stays safe if a replica that counts as lost reports an entry that it does not hold. That was
  written as a mutation, which passed. It is now a step of the model, and covers T1's second clause.

## Wrong guesses

- The first verdict, a proof by hand, accepted M3. It considered only exchanges among active peers.
- The review of the code first accepted that a node's version never falls below the stamps on its
  disk. Replay continues after a damaged WAL file.

## Making it fit

| Step | Effect |
|---|---|
| Log: clear a peer's count once no tally holds a superseded reply, let restarting replicas answer only where R4 can matter, restart only peers, and adopt only between exchanges. The last three are parameters | One step and one restart: 2,815,612 to 41,798 states, all four together |
| Votes: all versions exist from the start, replicas have no version, and a promoted one synchronizes as early as it may | One step and one restart: 2,986,701 to 232,960 states |
| Votes: the writers skip the intermediate version | Two steps: 2,845,299 to 46,969 states |

The vote figures are those of the variant with a new fence.

Two searches with two steps and an attempt without writes did not finish: a deposed reader reached the
limit of 9 GB at 25.8 million states, and a read-only chain was stopped after ten minutes. Neither had
found a violation. Such an attempt can win on a stale quorum without appending anything. The argument
that this is harmless is only by hand: its writer sees no entry with a later stamp, and a promoted
replica votes only after it has applied every attempt with an earlier one.

## From the model to the code

The counterexamples became scripts in `tests/simulation/scenarios/membership_*_test.cc`, which publish
memberships themselves in order to take steps that the planner refuses. With those that drive the
controller, they detect all 25 mutations of M1 to M7.

Two scripts missed their mutation at first. In one, the slowed read was probably not the one
of the page under test. In the other, the new nodes answered the stale writer's `sync_logs` too.

The scripts for M3's restart of an exchange, M5's damaged WAL, M6's old reports and M7 assert the rule
itself, because a lost commit would take several more faults.
