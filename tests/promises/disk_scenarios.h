#pragma once

#include "tests/promises/fault_injector.h"

// Rounds of faults with old, absent and damaged disks, on a cluster of six storage nodes.
namespace quorate::promises {

// Flips a bit in a table file of every replica, and waits for the repair.
Result<void> damage_all_replicas(FaultInjector& faults);

// Restarts two or three replicas from old disks while two others lag and the rest, which alone hold
// the latest commits, are paused.
Result<void> pause_current_replicas(FaultInjector& faults);

// Replaces every disk that holds the latest commits with an old or empty one. The running writers
// are evidence of the loss, so nothing may commit until the current disks are back.
Result<void> exceed_loss_limit(FaultInjector& faults);

// Forces a restart without one zone. The four other disks are intact, so no commit may be lost.
Result<void> force_restart_without_zone(FaultInjector& faults);

// Lets a zone miss more than log_retention_mb, and then needs its votes while it catches up. Needs
// those of an empty node next, while that copies pages, and finally fills a disk of the only
// quorum.
Result<void> outlast_log_retention(FaultInjector& faults);

}  // namespace quorate::promises
