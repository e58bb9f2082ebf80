#include "storage/forced_restart.h"

#include <algorithm>

namespace quorate {
namespace {

// More epochs than a log passes through between an old disk and the current ones, and few enough
// that transaction ids, which hold an epoch, last for many forced restarts.
constexpr Epoch kEpochMargin = 4096;

// The replicas of one log that take part.
struct PresentLog {
  std::size_t replica_count = 0;
  bool has_contents = false;
  // The highest among them, and a node that holds it.
  EntryHeader last_header;
  NodeId holder{};
};

using PresentLogs = std::array<PresentLog, kSlotCount>;

Failure make_exclusion_request(const Membership& membership, NodeId node, Slot slot,
                               LogIndex index) {
  return make_restart_refusal(fmt::format(
      "the data of {} depends on entry {} of log {}, which no remaining replica holds. Exclude "
      "that node too, or start it with an empty directory",
      membership.find_member(node)->info.name, index, slot));
}

Result<void> check_quorums(const PresentLogs& logs) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    // Two sides of a partition cannot both have a quorum.
    if (logs.at(slot).replica_count < kQuorum) {
      return make_restart_refusal(fmt::format(
          "{} replicas of log {} remain, and {} are required. Start lost nodes with empty "
          "directories first",
          logs.at(slot).replica_count, slot, kQuorum));
    }
    if (!logs.at(slot).has_contents) {
      return make_restart_refusal(fmt::format("every remaining replica of log {} is empty", slot));
    }
  }
  return {};
}

// Redo that was written on top of a discarded entry would corrupt its page.
Result<void> check_dependencies(const Membership& membership, const PresentLogs& logs,
                                const std::map<NodeId, DiskSummary>& disks) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogPosition last = logs.at(slot).last_header.position;
    for (const PresentLog& log : logs) {
      const LogIndex dependency = log.last_header.dependencies[slot];
      if (dependency > last.index) {
        return make_exclusion_request(membership, log.holder, slot, dependency);
      }
    }
    for (const auto& [node, disk] : disks) {
      const LogPosition held = disk.held_positions.at(slot);
      if (held > last) return make_exclusion_request(membership, node, slot, held.index);
    }
  }
  return {};
}

}  // namespace

Failure make_restart_refusal(const std::string& reason) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "cannot force a restart: {}", reason);
}

Result<ForcedRestartList> plan_forced_restart(const Membership& membership,
                                              const std::map<NodeId, DiskSummary>& disks,
                                              std::uint64_t id) {
  ForcedRestartList list;
  ForcedRestart restart{.membership_version = membership.version, .id = id};
  PresentLogs logs;
  for (const auto& [node, disk] : disks) {
    if (disk.forced_restarts.restarts.size() > list.restarts.size()) list = disk.forced_restarts;
    for (const LogSummary& replica : disk.logs) {
      PresentLog& log = logs.at(replica.slot);
      ++log.replica_count;
      // A damaged disk may still hold the start of the log.
      log.has_contents |= !replica.is_empty || replica.last_header.position.index > 0;
      if (replica.last_header.position > log.last_header.position) {
        log.last_header = replica.last_header;
        log.holder = node;
      }
      restart.boundary_epoch =
          std::max(restart.boundary_epoch, replica.promised_epoch + kEpochMargin);
    }
  }
  TRY(check_quorums(logs));
  TRY(check_dependencies(membership, logs, disks));
  std::ranges::transform(logs, restart.last_positions.begin(),
                         [](const PresentLog& log) { return log.last_header.position; });
  for (const Member& member : membership.members) {
    if (!member.info.slot && !disks.contains(member.info.id)) {
      restart.excluded_nodes.push_back(member.info.id);
    }
  }
  list.restarts.push_back(std::move(restart));
  return list;
}

}  // namespace quorate
