#pragma once

#include <map>
#include <vector>

#include "protocol/messages.h"

namespace quorate {

// The state of one log replica.
struct LogSummary {
  Slot slot = 0;
  bool is_empty = true;
  Epoch promised_epoch = 0;
  EntryHeader last_header;
};

// What a storage node holds of the logs.
struct DiskSummary {
  std::vector<LogSummary> logs;
  // The last entries in the WAL or the page store.
  LogPositions held_positions;
  ForcedRestartList forced_restarts;
};

[[nodiscard]] Failure make_restart_refusal(const std::string& reason);

// Plans a restart of every log from the disks of the given storage nodes alone (R5). Returns the
// earlier forced restarts followed by the new one, or why those nodes cannot continue by
// themselves. Requires that they all have membership, and a random id.
Result<ForcedRestartList> plan_forced_restart(const Membership& membership,
                                              const std::map<NodeId, DiskSummary>& disks,
                                              std::uint64_t id);

}  // namespace quorate
