#pragma once

// The messages about acknowledged history that is lost or was given up. See HistoryGuard.

#include <vector>

#include "protocol/membership.h"
#include "protocol/snapshot.h"

namespace quorate {

// Random, and drawn anew at each start of a node.
enum class ProcessId : std::uint64_t { kNone = 0 };

// Proves that position is chosen: witness has applied it.
struct AppliedEntry {
  NodeId witness{};
  Slot slot = 0;
  LogPosition position;
};

// E2: a quorum of the log's replicas lacks entry.
struct LostEntryNotice {
  AppliedEntry entry;
};

// E3: the sender has had a message that process sent at tick_count.
struct TickCountNotice {
  ProcessId process = ProcessId::kNone;
  std::uint64_t tick_count = 0;
};

// The ids of release 0.4.0 and earlier have a secret_fingerprint of zero.
inline std::uint64_t create_restart_id(std::uint32_t secret_fingerprint,
                                       std::uint32_t random_number) {
  return (std::uint64_t{secret_fingerprint} << 32U) | random_number;
}

// An operator's decision to continue the logs from last_positions (R5). Stored in the WAL.
struct ForcedRestart {
  LogPositions last_positions;
  // No entry has this epoch. Those written after the restart have a higher one, and those written
  // before it a lower one.
  Epoch boundary_epoch = 0;
  MembershipVersion membership_version = 0;
  // The nodes that the restart does not wait for.
  std::vector<NodeId> excluded_nodes;
  // See create_restart_id. Tells apart two volumes that were salvaged from equal disks.
  std::uint64_t id = 0;

  // Returns whether a cluster with another secret has made this restart.
  [[nodiscard]] bool is_foreign(std::uint32_t secret_fingerprint) const {
    const std::uint64_t own_fingerprint = id >> 32U;
    return own_fingerprint != 0 && own_fingerprint != secret_fingerprint;
  }

  [[nodiscard]] bool discards_entry(Slot slot, LogPosition position) const {
    return position > last_positions.at(slot) && position.epoch < boundary_epoch;
  }

  [[nodiscard]] bool discards_any_entry(const LogPositions& positions) const {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (discards_entry(slot, positions.at(slot))) return true;
    }
    return false;
  }

  bool operator==(const ForcedRestart&) const = default;
};

// Every forced restart of the volume, oldest first. A WAL record.
struct ForcedRestartList {
  std::vector<ForcedRestart> restarts;
};

// R6. The reply to a message whose sender has other forced restarts. A storage node without logs
// also sends it to every node while it is offered a longer list.
struct ForcedRestartNotice {
  enum class SenderState : std::uint8_t {
    kWriter,
    kWithoutLogs,
    kWithLogs,
    // A log replica has become active after these restarts.
    kActive,
  };

  ForcedRestartList list;
  SenderState sender_state = SenderState::kWriter;
};

}  // namespace quorate
