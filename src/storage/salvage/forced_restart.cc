#include "storage/salvage/forced_restart.h"

#include <algorithm>
#include <ranges>

#include "protocol/placement.h"
#include "protocol/salvage_flag.h"

namespace quorate {
namespace {

// More epochs than a log passes through between an old disk and the current ones, and few enough
// that transaction ids, which hold an epoch, last for many forced restarts.
constexpr Epoch kEpochMargin = 4096;

// The replicas of one log that take part.
struct PresentLog {
  std::size_t replica_count = 0;
  bool has_contents = false;
  std::size_t intact_replica_count = 0;
  Epoch promised_epoch = 0;
  // The one with the highest last position, and its node.
  LogSummary longest;
  NodeId holder{};
  // None of them holds this entry or an earlier one.
  std::optional<LogIndex> base_index;
};

using PresentLogs = std::array<PresentLog, kSlotCount>;

PresentLogs find_present_logs(const DiskSummaries& disks) {
  PresentLogs logs;
  for (const auto& [node, disk] : disks) {
    for (const LogSummary& replica : disk.logs) {
      PresentLog& log = logs.at(replica.slot);
      ++log.replica_count;
      // A damaged disk may still hold the start of the log.
      log.has_contents |= !replica.is_empty || replica.last.index > 0;
      if (!replica.is_empty) ++log.intact_replica_count;
      log.promised_epoch = std::max(log.promised_epoch, replica.promised_epoch);
      if (replica.last.index == 0) continue;
      log.base_index = std::min(replica.base.index, log.base_index.value_or(replica.base.index));
      if (replica.last > log.longest.last) {
        log.longest = replica;
        log.holder = node;
      }
    }
  }
  return logs;
}

LogPositions find_held_positions(const DiskSummaries& disks) {
  LogPositions held;
  for (const auto& [node, disk] : disks) {
    std::ranges::transform(held, disk.held_positions, held.begin(), std::ranges::max);
  }
  return held;
}

ForcedRestartList find_longest_list(const DiskSummaries& disks) {
  ForcedRestartList list;
  for (const auto& [node, disk] : disks) {
    if (disk.forced_restarts.restarts.size() > list.restarts.size()) list = disk.forced_restarts;
  }
  return list;
}

// R6: a restart that has reached too few nodes has led to no entry, and the others may have
// committed since. It is replaced by one that discards nothing, because a list must grow.
void revoke_unused_restart(ForcedRestartList& list, const DiskSummaries& disks) {
  if (list.restarts.empty()) return;
  ForcedRestart& restart = list.restarts.back();
  const LogPositions held = find_held_positions(disks);
  const auto would_be_fenced = [&](const DiskSummary& disk) {
    return disk.forced_restarts.restarts != list.restarts &&
           restart.discards_any_entry(
               disk.page_bound.raise_positions(disk.held_positions, restart));
  };
  if (std::ranges::max(held).epoch < restart.boundary_epoch &&
      std::ranges::any_of(std::views::values(disks), would_be_fenced)) {
    restart.last_positions.fill({restart.boundary_epoch, std::numeric_limits<LogIndex>::max()});
  }
}

std::vector<NodeId> find_excluded_nodes(const Membership& membership, const DiskSummaries& disks) {
  std::vector<NodeId> nodes;
  for (const Member& member : membership.members) {
    if (!member.info.slot && !disks.contains(member.info.id)) nodes.push_back(member.info.id);
  }
  return nodes;
}

std::vector<Slot> find_damaged_logs(const PresentLogs& logs) {
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (logs.at(slot).intact_replica_count == 0 && logs.at(slot).promised_epoch > 0)
      slots.push_back(slot);
  }
  return slots;
}

// Returns whether the intact replicas of some log can all have missed a chosen entry.
bool may_lack_chosen_entries(const PresentLogs& logs) {
  return std::ranges::any_of(logs, [](const PresentLog& log) {
    return log.intact_replica_count + kQuorum <= kReplicaCount;
  });
}

const std::string& get_name(const Membership& membership, NodeId node) {
  return membership.find_member(node)->info.name;
}

Failure make_dependency_refusal(const Membership& membership, NodeId node, Slot slot) {
  return make_restart_refusal(fmt::format(
      "the data of {} depends on entries that no remaining replica holds, and its log {} cannot go "
      "back before them. Keep its directory, which may be the only copy. Bring back another disk, "
      "exclude that node if other survivors have its logs and segments, or restore a backup",
      get_name(membership, node), slot));
}

Failure make_history_refusal(const Membership& membership, NodeId node, NodeId other_node) {
  return make_restart_refusal(fmt::format(
      "the disks of {} and {} hold different histories of the volume. Exclude the nodes of one "
      "history, and keep their directories",
      get_name(membership, node), get_name(membership, other_node)));
}

// Returns whether `disk` has entries from after a forced restart in which other_node took part
// with another disk than other_disk.
bool has_foreign_restart(const DiskSummary& disk, NodeId other_node,
                         const DiskSummary& other_disk) {
  const std::vector<ForcedRestart>& restarts = disk.forced_restarts.restarts;
  const auto restart = std::ranges::mismatch(restarts, other_disk.forced_restarts.restarts).in1;
  return restart != restarts.end() && other_disk.held_positions != LogPositions() &&
         std::ranges::count(restart->excluded_nodes, other_node) == 0 &&
         std::ranges::max(disk.held_positions).epoch > restart->boundary_epoch;
}

bool has_conflict(const DiskSummary& disk, Slot slot, const LogHistory& kept) {
  const LogProgress& applied = disk.checkpoint.logs.at(slot);
  const auto replica = std::ranges::find(disk.logs, slot, &LogSummary::slot);
  return kept.conflicts_with(make_entry_history(applied.position, applied.low_water_mark)) ||
         (replica != disk.logs.end() && kept.conflicts_with(replica->history));
}

Result<void> check_histories(const Membership& membership, const PresentLogs& logs,
                             const DiskSummaries& disks) {
  for (const auto& [node, disk] : disks) {
    for (const auto& [other_node, other_disk] : disks) {
      if (has_foreign_restart(disk, other_node, other_disk)) {
        return make_history_refusal(membership, node, other_node);
      }
    }
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (has_conflict(disk, slot, logs.at(slot).longest.history)) {
        return make_history_refusal(membership, node, logs.at(slot).holder);
      }
    }
  }
  return {};
}

Result<void> check_quorums(const PresentLogs& logs, const LogPositions& held) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    // Two sides of a partition cannot both have a quorum.
    if (logs.at(slot).replica_count < kQuorum) {
      return make_quorum_refusal(logs.at(slot).replica_count,
                                 fmt::format("replicas of log {}", slot));
    }
    // Damage to a WAL makes all its logs count as lost, also those that no writer has used.
    const bool is_unused = held.at(slot).index == 0 && held != LogPositions();
    if (!logs.at(slot).has_contents && !is_unused) {
      return make_restart_refusal(fmt::format("every remaining replica of log {} is empty", slot));
    }
  }
  return {};
}

// Finds out whether backfills (T4) can bring a page store up to the entries in the WALs.
class BackfillCheck {
 public:
  BackfillCheck(const DiskSummaries& disks, const Snapshot& truncated,
                const ColdLogCheck& count_cold_entries)
      : disks_(disks), truncated_(truncated), count_cold_entries_(count_cold_entries) {}

  Result<bool> can_continue(const Checkpoint& checkpoint, SegmentId segment) {
    const Snapshot held = checkpoint.get_held(segment);
    if (held == Snapshot()) return false;
    // See LogBackfiller::can_fill.
    bool requests_backfill = checkpoint.closed_snapshot != Snapshot();
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (!TRY(can_read_after({slot, held[slot]}))) return false;
      requests_backfill |= held[slot] > 0 && held[slot] < truncated_[slot];
    }
    return requests_backfill;
  }

 private:
  Result<bool> can_read_after(EntryId start) {
    LogIndex& verified_index = verified_[start.slot];
    for (EntryId previous = start; previous.index < verified_index;) {
      const LogIndex initial_index = previous.index;
      for (const auto& [node, disk] : disks_) {
        if (std::ranges::count(disk.logs, start.slot, &LogSummary::slot) == 0) continue;
        previous.index += TRY(count_cold_entries_(node, previous));
      }
      if (previous.index == initial_index) return false;
    }
    verified_index = std::min(verified_index, start.index);
    return true;
  }

  const DiskSummaries& disks_;
  Snapshot truncated_;
  const ColdLogCheck& count_cold_entries_;
  // Every later entry is readable.
  Snapshot verified_ = truncated_;
};

Result<void> check_segments(const Placement& placement, const PresentLogs& logs,
                            const DiskSummaries& disks, const ColdLogCheck& count_cold_entries) {
  Snapshot truncated;
  std::ranges::transform(logs, truncated.indexes.begin(),
                         [](const PresentLog& log) { return log.base_index.value_or(0); });
  BackfillCheck backfills(disks, truncated, count_cold_entries);
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    const std::size_t replica_count = std::ranges::count_if(
        placement.get_segment_replicas(segment), [&](NodeId node) { return disks.contains(node); });
    if (replica_count < kQuorum) {
      return make_quorum_refusal(replica_count, fmt::format("replicas of segment {}", segment));
    }
    Snapshot held;
    // T2: a replica whose gap the others can fill also supplies the entries after that gap.
    for (std::optional<Snapshot> previous; std::exchange(previous, held) != held;) {
      for (const NodeId node : placement.get_segment_sources(segment)) {
        if (disks.contains(node)) held.unite(disks.at(node).checkpoint.get_held(segment, held));
      }
    }
    bool is_continued = held.includes(truncated);
    for (const NodeId node : placement.get_segment_replicas(segment)) {
      if (is_continued || !disks.contains(node)) continue;
      is_continued = TRY(backfills.can_continue(disks.at(node).checkpoint, segment));
    }
    if (!is_continued) {
      return make_restart_refusal(fmt::format(
          "no remaining replica of segment {} has the pages that the logs continue. Bring back "
          "another of its disks, or restore a backup",
          segment));
    }
  }
  return {};
}

// Redo that was written on top of a discarded entry would corrupt its page.
Result<void> check_dependencies(const Membership& membership, const PresentLogs& logs,
                                const DiskSummaries& disks, const ForcedRestart& restart) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogPosition last = restart.last_positions.at(slot);
    for (const PresentLog& log : logs) {
      if (!can_contain_dependency(last, log.longest.last_closed_header.get_dependency(slot))) {
        return make_dependency_refusal(membership, log.holder, log.longest.slot);
      }
    }
    for (const auto& [node, disk] : disks) {
      const auto replica = std::ranges::find(disk.logs, slot, &LogSummary::slot);
      if (replica != disk.logs.end() && replica->base > last) {
        return make_dependency_refusal(membership, node, slot);
      }
    }
  }
  return {};
}

}  // namespace

Failure make_restart_refusal(const std::string& reason) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "cannot force a restart: {}", reason);
}

Failure make_quorum_refusal(std::size_t remaining_count, const std::string& subject) {
  return make_restart_refusal(fmt::format(
      "{} {} remain, and {} are required. Start lost nodes with empty directories first",
      remaining_count, subject, kQuorum));
}

LogPositions find_available_entries(const DiskSummaries& disks) {
  const PresentLogs logs = find_present_logs(disks);
  const LogPositions held = find_held_positions(disks);
  LogPositions available;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogSummary& log = logs.at(slot).longest;
    // A page store that has applied a later epoch may have other entries than the unchosen ones.
    const LogPosition chosen{log.history.get_last_chosen_epoch().epoch, log.history.chosen_index};
    available.at(slot) = held.at(slot).epoch > log.last.epoch ? chosen : log.last;
  }
  return available;
}

Result<ForcedRestartPlan> plan_forced_restart(const Membership& membership,
                                              const DiskSummaries& disks, std::uint64_t id,
                                              const ColdLogCheck& count_cold_entries) {
  ForcedRestartList list = find_longest_list(disks);
  revoke_unused_restart(list, disks);
  const PresentLogs logs = find_present_logs(disks);
  ForcedRestart restart{.membership_version = membership.version,
                        .id = assign_salvage_flag(id, may_lack_chosen_entries(logs))};
  LogPositions held = find_held_positions(disks);
  Epoch highest_epoch = std::ranges::max(held).epoch;
  for (const auto& [node, disk] : disks) {
    highest_epoch = std::max(highest_epoch, disk.page_bound.epoch);
    for (const LogSummary& replica : disk.logs) {
      highest_epoch = std::max(highest_epoch, replica.promised_epoch);
    }
  }
  restart.boundary_epoch = highest_epoch + kEpochMargin;
  std::ranges::transform(logs, restart.last_positions.begin(), [](const PresentLog& log) {
    return log.longest.last_closed_header.position;
  });
  TRY(check_quorums(logs, held));
  TRY(check_histories(membership, logs, disks));
  TRY(check_segments(Placement(membership), logs, disks, count_cold_entries));
  TRY(check_dependencies(membership, logs, disks, restart));
  restart.excluded_nodes = find_excluded_nodes(membership, disks);
  for (const auto& [node, disk] : disks) {
    held = disk.page_bound.raise_positions(held, restart);
  }
  list.restarts.push_back(std::move(restart));
  return ForcedRestartPlan{std::move(list), held, find_damaged_logs(logs)};
}

std::optional<ForcedRestartPlan> find_interrupted_restart(const Membership& membership,
                                                          const DiskSummaries& disks) {
  ForcedRestartPlan plan{.list = find_longest_list(disks)};
  if (plan.list.restarts.empty()) return std::nullopt;
  const ForcedRestart& restart = plan.list.restarts.back();
  const PresentLogs logs = find_present_logs(disks);
  if (restart.membership_version != membership.version ||
      restart.excluded_nodes != find_excluded_nodes(membership, disks)) {
    return std::nullopt;
  }
  const auto awaits_restart = [&](const LogSummary& replica) {
    return logs.at(replica.slot).longest.last.epoch < restart.boundary_epoch;
  };
  const std::span earlier_restarts(plan.list.restarts.begin(), plan.list.restarts.end() - 1);
  bool is_interrupted = false;
  std::size_t holder_count = 0;
  for (const auto& [node, disk] : disks) {
    if (disk.forced_restarts.restarts == plan.list.restarts) {
      ++holder_count;
      continue;
    }
    const LogPositions held = disk.page_bound.raise_positions(disk.held_positions, restart);
    // A log that has restarted shows that the node took part with another disk.
    if (!std::ranges::equal(disk.forced_restarts.restarts, earlier_restarts) ||
        !std::ranges::all_of(disk.logs, awaits_restart)) {
      return std::nullopt;
    }
    is_interrupted |= restart.discards_any_entry(held);
    std::ranges::transform(held, plan.held_positions, plan.held_positions.begin(),
                           std::ranges::max);
  }
  // Fewer holders fence no node (R6), so the others may have acknowledged commits since.
  if (!is_interrupted || holder_count < kQuorum) return std::nullopt;
  return plan;
}

bool keeps_all_entries(const ForcedRestartPlan& plan, const DiskSummaries& disks,
                       const DiskSummary& other_disk) {
  const PresentLogs logs = find_present_logs(disks);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (has_conflict(other_disk, slot, logs.at(slot).longest.history)) return false;
  }
  const std::vector<ForcedRestart>& restarts = other_disk.forced_restarts.restarts;
  const ForcedRestart& restart = plan.list.restarts.back();
  return std::ranges::mismatch(restarts, plan.list.restarts).in1 == restarts.end() &&
         !restart.discards_any_entry(
             other_disk.page_bound.raise_positions(other_disk.held_positions, restart));
}

}  // namespace quorate
