#pragma once

#include <deque>

#include "protocol/node_context.h"

namespace quorate {

// Tells whether a storage node still lacks entries that its peers had several seconds ago. Commits
// would have to wait for it if two other replicas failed. Performs no I/O.
class CatchUpMonitor {
 public:
  static constexpr std::chrono::seconds kMaxLag{5};

  [[nodiscard]] bool is_lagging() const { return unreached_targets_.size() > kMaxSampleCount; }

  // Call it at each heartbeat. targets is the result of the last sync_logs round, and held what the
  // node has both applied and logged.
  void record_sample(const Snapshot& targets, const Snapshot& held) {
    if (is_lagging()) unreached_targets_.pop_front();
    unreached_targets_.push_back(targets);
    // The targets fall if an unchosen entry is replaced.
    for (Snapshot& earlier_targets : unreached_targets_) {
      earlier_targets.intersect(targets);
    }
    while (!unreached_targets_.empty() && held.includes(unreached_targets_.front())) {
      unreached_targets_.pop_front();
    }
  }

 private:
  static constexpr std::size_t kMaxSampleCount = kMaxLag / (kTicksPerHeartbeat * kTickInterval);

  std::deque<Snapshot> unreached_targets_;
};

}  // namespace quorate
