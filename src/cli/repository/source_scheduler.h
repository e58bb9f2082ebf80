#pragma once

#include <chrono>
#include <map>

#include "base/mutex.h"
#include "node/cluster_config.h"

namespace quorate {

// Spreads the scans of a backup over the replicas of each segment, at a limited rate per node, and
// away from nodes that are slow or have failed. Performs no I/O. Thread-safe.
class SourceScheduler {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::size_t kMaxScansPerNode = 3;

  struct Scan {
    NodeConfig node;
    Clock::time_point start_time;
  };

  // The scans of one node start at least scan_interval apart.
  explicit SourceScheduler(Duration scan_interval) : scan_interval_(scan_interval) {}

  // Only the given nodes get further scans.
  void set_sources(const Membership& membership, std::vector<NodeConfig> nodes);

  // Scans saturate this machine's link, and an archiver that falls far behind gets a gap, which
  // fails the backup. So only one scan runs at a time while lag is high.
  void set_archive_lag(Duration lag);

  // Returns nothing if no replica can start soon. Pass any other result to finish_scan.
  std::optional<Scan> reserve_scan(SegmentId segment, Clock::time_point now);
  void finish_scan(const Scan& scan, bool has_succeeded, Clock::time_point now);

 private:
  struct Load {
    Clock::time_point next_start_time;
    std::size_t scan_count = 0;
    // Until then, the node gets no scan that a node with has_succeeded can take.
    Clock::time_point avoidance_end_time;
    // The last scan has.
    bool has_succeeded = false;
  };

  Duration scan_interval_;
  Mutex mutex_;
  Placement placement_ ABSL_GUARDED_BY(mutex_){Membership()};
  std::vector<NodeConfig> nodes_ ABSL_GUARDED_BY(mutex_);
  bool is_archive_behind_ ABSL_GUARDED_BY(mutex_) = false;
  std::size_t scan_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<NodeId, Load> loads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
