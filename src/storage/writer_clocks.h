#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "protocol/topology.h"
#include "runtime/hybrid_clock.h"

namespace quorate {

// The wall clocks of the writers, as each has last reported its own. See B8 of backup-format.md.
class WriterClocks {
 public:
  struct Report {
    // On the writer's HybridClock, and on its machine's clock.
    WallTime time;
    WallTime system_time;
    MonotonicTime receive_time;
  };

  void record_report(NodeId writer, const Report& report) { reports_[writer] = report; }

  // Returns whether the system clock of a writer is close to system_time.
  [[nodiscard]] bool confirms_time(WallTime system_time, MonotonicTime now) const {
    return std::ranges::any_of(std::views::values(reports_), [&](const Report& report) {
      const Duration age = now - report.receive_time;
      return age <= kConfirmationTimeout && are_clocks_close(report.system_time + age, system_time);
    });
  }

  // Returns the time of the fastest running writer that is at most kMaxClockSkew ahead of
  // reference, which defaults to the time of the slowest.
  [[nodiscard]] std::optional<WallTime> find_fastest_time(std::optional<WallTime> reference,
                                                          MonotonicTime now) const {
    absl::InlinedVector<WallTime, kSlotCount> times;
    for (const auto& [node, report] : reports_) {
      const Duration age = now - report.receive_time;
      if (age <= kReportTimeout) times.push_back(report.time + HybridClock::slow_down(age));
    }
    std::ranges::sort(times);
    if (times.empty()) return std::nullopt;
    const auto* const end =
        std::ranges::upper_bound(times, reference.value_or(times.front()) + kMaxClockSkew);
    return end == times.begin() ? std::nullopt : std::optional(*std::prev(end));
  }

 private:
  // Without it, the excessive lead of a stopped writer would decay to kMaxClockSkew and then count.
  static constexpr Duration kReportTimeout = std::chrono::seconds(10);
  // A writer with a wrong clock stays corrected while the others restart.
  static constexpr Duration kConfirmationTimeout = std::chrono::hours(1);

  std::map<NodeId, Report> reports_;
};

}  // namespace quorate
