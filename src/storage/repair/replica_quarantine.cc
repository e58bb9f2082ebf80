#include "storage/repair/replica_quarantine.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kRetryDelayTicks = 50;
// At one tick, a write can be pending until the end of the event loop's iteration.
constexpr std::uint64_t kMinIdleWalTickCount = 2;

}  // namespace

Result<void> ReplicaQuarantine::load_snapshots() {
  status_.snapshot_names = TRY(snapshots_.load_names());
  return {};
}

bool ReplicaQuarantine::erases_data(const Membership& next) const {
  const NodeId self = context_.get_self();
  const Membership& current = context_.get_placement().get_membership();
  // The segments of a page store without a checkpoint are unknown.
  const bool has_checkpoint = !database_.has_lost_checkpoint();
  if (has_checkpoint && context_.get_history_guard().get_held_positions() == LogPositions()) {
    return false;
  }
  // A node that has lost its WAL has pages, but no membership.
  if (current.version == 0) {
    const std::vector<SegmentId> segments = Placement(next).get_stored_segments(self);
    return has_checkpoint ? !std::ranges::includes(segments, database_.get_checkpoint().segments)
                          : segments.size() < next.segment_count;
  }
  return !std::ranges::equal(current.groups, next.groups,
                             [&](const ReplicaGroup& group, const ReplicaGroup& next_group) {
                               return retains_data(group, next_group, self);
                             });
}

void ReplicaQuarantine::adopt_when_safe(const Membership& next, Task adopt) {
  const bool is_ordinary_change =
      next.version == context_.get_placement().get_version() + 1 && probe_.find_healthy_version();
  if (is_ordinary_change || !erases_data(next)) {
    adopt();
  } else if (database_.is_open() && !is_operation_running_ &&
             context_.get_tick_count() >= retry_tick_) {
    status_.is_creating_snapshot = true;
    adopt_ = std::move(adopt);
    idle_wal_tick_count_ = 0;
  }
}

void ReplicaQuarantine::handle_membership_change() {
  status_.error.clear();
  has_heard_writer_ = false;
  is_non_voter_ = std::ranges::any_of(
      context_.get_placement().get_membership().groups, [&](const ReplicaGroup& group) {
        return std::ranges::count(group.get_non_voters(), context_.get_self()) > 0;
      });
}

void ReplicaQuarantine::tick(bool has_quorum) {
  if (is_operation_running_) return;
  if (status_.is_creating_snapshot) {
    idle_wal_tick_count_ = wal_.get_write_start_time() ? 0 : idle_wal_tick_count_ + 1;
    if (idle_wal_tick_count_ >= kMinIdleWalTickCount) create_snapshot();
    return;
  }
  const bool has_snapshots = !status_.snapshot_names.empty();
  if (has_quorum && (has_snapshots || is_non_voter_)) {
    probe_.send_request_if_due(has_snapshots ? std::optional(snapshot_time_) : std::nullopt);
  }
  // Until a writer runs, the operator may still notice that disks of a discarded history started.
  if (has_snapshots && has_heard_writer_ && context_.get_tick_count() >= retry_tick_ &&
      probe_.find_healthy_version() == context_.get_placement().get_version() &&
      probe_.has_verified_pages(snapshot_time_)) {
    remove_last_snapshot();
  }
}

// A crash between a snapshot and the adoption leads to another snapshot at the same version.
std::string ReplicaQuarantine::choose_snapshot_name() const {
  const std::string prefix = fmt::format("membership-{}", context_.get_placement().get_version());
  std::string name = prefix;
  for (int number = 2; std::ranges::count(status_.snapshot_names, name) > 0; ++number) {
    name = fmt::format("{}.{}", prefix, number);
  }
  return name;
}

void ReplicaQuarantine::create_snapshot() {
  const std::string name = choose_snapshot_name();
  is_operation_running_ = true;
  snapshots_.create_snapshot(name, [this, name](const Result<void>& result) {
    finish_operation(result);
    status_.is_creating_snapshot = false;
    Task adopt = std::exchange(adopt_, nullptr);
    if (!result) {
      status_.error = result.error()->message;
      return;
    }
    PROBE("quarantine.created_snapshot");
    spdlog::warn("quarantined the disk as {}, because a later membership releases its data", name);
    status_.snapshot_names.push_back(name);
    snapshot_time_ = context_.get_time();
    adopt();
  });
}

void ReplicaQuarantine::remove_last_snapshot() {
  is_operation_running_ = true;
  snapshots_.remove_snapshot(status_.snapshot_names.back(), [this](const Result<void>& result) {
    finish_operation(result);
    if (!result) return;
    PROBE("quarantine.removed_snapshot");
    spdlog::info("deleted {} from the quarantine, because every group has {} recovered replicas",
                 status_.snapshot_names.back(), kQuorum);
    status_.snapshot_names.pop_back();
  });
}

void ReplicaQuarantine::finish_operation(const Result<void>& result) {
  is_operation_running_ = false;
  if (result) return;
  spdlog::error("quarantine: {}", result.error()->message);
  retry_tick_ = context_.get_tick_count() + kRetryDelayTicks;
}

}  // namespace quorate
