#include "cli/repository/source_scheduler.h"

namespace quorate {
namespace {

constexpr Duration kMaxStartDelay = std::chrono::milliseconds(50);
constexpr Duration kFailureDelay = std::chrono::milliseconds(250);
// A node is avoided for this multiple of the time that its failed scan has taken.
constexpr int kAvoidanceFactor = 20;
// Less than the time for which a backup tries to read a segment.
constexpr Duration kMaxAvoidance = std::chrono::minutes(3);
// An archiver that keeps up is at most 2 s behind.
constexpr Duration kMaxArchiveLag = std::chrono::seconds(3);

}  // namespace

void SourceScheduler::set_sources(const Membership& membership, std::vector<NodeConfig> nodes) {
  const MutexLock lock(mutex_);
  if (membership.version != placement_.get_version()) placement_ = Placement(membership);
  nodes_ = std::move(nodes);
}

void SourceScheduler::set_archive_lag(Duration lag) {
  const MutexLock lock(mutex_);
  is_archive_behind_ = lag > kMaxArchiveLag;
}

std::optional<SourceScheduler::Scan> SourceScheduler::reserve_scan(SegmentId segment,
                                                                   Clock::time_point now) {
  const MutexLock lock(mutex_);
  if (is_archive_behind_ && scan_count_ > 0) return std::nullopt;
  if (nodes_.empty()) return std::nullopt;
  const NodeConfig* source = nullptr;
  Clock::time_point start_time = now + kMaxStartDelay;
  const ReplicaSet& replicas = placement_.get_segment_replicas(segment);
  bool has_working_replica = false;
  for (const NodeConfig& node : nodes_) {
    has_working_replica |= loads_[node.id].has_succeeded && find_replica_index(replicas, node.id);
  }
  for (const NodeConfig& node : nodes_) {
    const Load& load = loads_[node.id];
    if (has_working_replica && now < load.avoidance_end_time) continue;
    if (load.scan_count < kMaxScansPerNode && load.next_start_time < start_time &&
        find_replica_index(replicas, node.id)) {
      source = &node;
      start_time = load.next_start_time;
    }
  }
  if (source == nullptr) return std::nullopt;
  start_time = std::max(start_time, now);
  Load& load = loads_[source->id];
  load.next_start_time = start_time + scan_interval_;
  ++load.scan_count;
  ++scan_count_;
  return Scan{*source, start_time};
}

void SourceScheduler::finish_scan(const Scan& scan, bool has_succeeded, Clock::time_point now) {
  const MutexLock lock(mutex_);
  Load& load = loads_[scan.node.id];
  --load.scan_count;
  --scan_count_;
  load.has_succeeded = has_succeeded;
  load.avoidance_end_time = {};
  if (has_succeeded) return;
  load.next_start_time = std::max(load.next_start_time, now + kFailureDelay);
  load.avoidance_end_time =
      now + std::min<Clock::duration>(kAvoidanceFactor * (now - scan.start_time), kMaxAvoidance);
}

}  // namespace quorate
