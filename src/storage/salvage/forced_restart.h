#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/messages.h"
#include "protocol/page_bound.h"
#include "storage/checkpoint.h"

namespace quorate {

// The state of one log replica.
struct LogSummary {
  Slot slot = 0;
  bool is_empty = true;
  Epoch promised_epoch = 0;
  LogPosition base;
  LogPosition last;
  // Of the last entry that is available with its dependencies, or else of the base. The caller
  // obtains the available entries by find_available_entries from earlier summaries.
  EntryHeader last_closed_header;
  LogHistory history;
};

// What a storage node holds of the logs and segments.
struct DiskSummary {
  std::vector<LogSummary> logs;
  // The last entries in the WAL or the page store.
  LogPositions held_positions;
  PageBound page_bound;
  Checkpoint checkpoint;
  ForcedRestartList forced_restarts;
};

using DiskSummaries = std::map<NodeId, DiskSummary>;

struct ForcedRestartPlan {
  // The earlier forced restarts, followed by the new one.
  ForcedRestartList list;
  // The last entries that any participant held. Those that the restart does not keep are erased.
  LogPositions held_positions;
  // The used logs of which no participant has an intact replica. They may have had any later
  // entries.
  std::vector<Slot> damaged_logs;
};

[[nodiscard]] Failure make_restart_refusal(const std::string& reason);
[[nodiscard]] Failure make_quorum_refusal(std::size_t remaining_count, const std::string& subject);

// Returns the last entry of each log that a restart can keep.
[[nodiscard]] LogPositions find_available_entries(const DiskSummaries& disks);

// Returns how many of the entries after `previous` one read of node's cold log yields.
using ColdLogCheck = std::function<Result<LogIndex>(NodeId node, EntryId previous)>;

// Plans a restart of every log from the disks of the given storage nodes alone (R5), or returns why
// those nodes cannot continue by themselves. Requires that they all have membership, and a random
// id.
Result<ForcedRestartPlan> plan_forced_restart(
    const Membership& membership, const DiskSummaries& disks, std::uint64_t id,
    const ColdLogCheck& count_cold_entries = [](NodeId /*node*/, EntryId /*previous*/) {
      return 0;
    });

// Returns the plan of the last forced restart again, if disks are its participants and the logs
// still wait for one of them to erase the entries that it discards.
[[nodiscard]] std::optional<ForcedRestartPlan> find_interrupted_restart(
    const Membership& membership, const DiskSummaries& disks);

// Returns whether plan, which was made from disks, keeps every entry of another disk.
[[nodiscard]] bool keeps_all_entries(const ForcedRestartPlan& plan, const DiskSummaries& disks,
                                     const DiskSummary& other_disk);

}  // namespace quorate
