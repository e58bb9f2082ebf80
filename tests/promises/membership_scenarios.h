#pragma once

#include "tests/promises/fault_injector.h"

// Scenarios for a cluster with spare storage nodes. Each ends with as many nodes as it began with.
namespace quorate::promises {

// Waits until every node is up and no replica has to move.
Result<void> wait_for_balance(FaultInjector& faults);

Result<void> add_and_remove_storage(FaultInjector& faults);

// Once a node has been replaced, its segments survive the loss of three more replicas.
Result<void> replace_destroyed_storage(FaultInjector& faults);

// Two storage nodes are replaced while they still serve a writer, behind a partition.
Result<void> replace_isolated_storage(FaultInjector& faults);

// While replicas move, a writer is removed, alive or killed, and its slot is reused in another
// zone.
Result<void> replace_writers(FaultInjector& faults);

// Kills or pauses the learner, its zone, the writers or every node while replicas move.
Result<void> kill_during_moves(FaultInjector& faults);

// Wipes the learner and two more storage nodes around the time of its promotion.
Result<void> wipe_during_moves(FaultInjector& faults);

// Two storage nodes return with their disks of several membership versions ago.
Result<void> roll_back_across_moves(FaultInjector& faults);

// Wipes any zone and one more node at a random step of the moves.
Result<void> lose_zone_during_moves(FaultInjector& faults);

// Kills any two storage nodes at a random step of the moves. Commits must continue.
Result<void> kill_two_nodes_during_moves(FaultInjector& faults);

}  // namespace quorate::promises
