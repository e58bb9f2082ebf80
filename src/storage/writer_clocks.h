#pragma once

#include <algorithm>
#include <map>

#include "protocol/topology.h"
#include "runtime/hybrid_clock.h"

namespace quorate {

// The wall clocks of the writers, as each has last reported its own. See B8 of backup-format.md.
class WriterClocks {
 public:
  // Replaces the report of writer, and returns the time of the fastest clock that is at most
  // kMaxClockSkew ahead of time.
  WallTime exchange_time(NodeId writer, WallTime time, MonotonicTime now) {
    std::erase_if(reports_, [&](const auto& entry) {
      return now - entry.second.receive_time > kReportTimeout;
    });
    reports_[writer] = {.time = time, .receive_time = now};
    WallTime fastest_time = time;
    for (const auto& [node, report] : reports_) {
      const HybridClock clock(report.time, report.receive_time);
      fastest_time = std::max(fastest_time, clock.get_time(time, now));
    }
    return fastest_time;
  }

 private:
  // Without it, the excessive lead of a stopped writer would decay to kMaxClockSkew and then count.
  static constexpr Duration kReportTimeout = std::chrono::seconds(10);

  struct Report {
    WallTime time;
    MonotonicTime receive_time;
  };

  std::map<NodeId, Report> reports_;
};

}  // namespace quorate
