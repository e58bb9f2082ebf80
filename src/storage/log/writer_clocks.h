#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "protocol/history_messages.h"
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
    ProcessId process = ProcessId::kNone;
  };

  // Sets the last time that any writer can have shown before this node started. A writer that is
  // too far behind to continue from it logs a step back, whose start is extended by step_margin.
  void restore_time(WallTime time, Duration step_margin) {
    restored_time_ = time;
    step_margin_ = step_margin;
  }

  void record_report(NodeId writer, const Report& report) {
    const Report previous = std::exchange(reports_[writer], report);
    if (previous.process == report.process) return;
    if (previous.process == ProcessId::kNone) {
      first_report_time_ = std::min(first_report_time_, report.receive_time);
      // The first writers have logged any step from that time.
      if (report.receive_time - first_report_time_ > kReportTimeout) return;
      const bool has_stepped_back = restored_time_ > report.system_time + kMaxClockSkew;
      previous_process_times_[writer] =
          has_stepped_back ? restored_time_ + step_margin_ : restored_time_;
      return;
    }
    const Duration age =
        std::min(report.receive_time - previous.receive_time, kMaxUnreportedDuration);
    previous_process_times_[writer] = previous.time + HybridClock::slow_down(age);
  }

  // Returns the last time that the process before the one of the last report can have shown, or
  // zero.
  [[nodiscard]] WallTime get_previous_process_time(NodeId writer) const {
    const auto entry = previous_process_times_.find(writer);
    return entry == previous_process_times_.end() ? WallTime() : entry->second;
  }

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
  // A writer takes snapshots for this long after its last sync_logs round (S4).
  static constexpr Duration kMaxUnreportedDuration = std::chrono::seconds(1);

  std::map<NodeId, Report> reports_;
  std::map<NodeId, WallTime> previous_process_times_;
  WallTime restored_time_;
  Duration step_margin_{};
  MonotonicTime first_report_time_ = MonotonicTime::max();
};

}  // namespace quorate
