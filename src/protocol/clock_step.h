#pragma once

// A writer logs its time when it opens an epoch, and at each step. See B11 of backup-format.md.

#include <optional>

#include "protocol/log_entry.h"
#include "runtime/event_loop.h"

namespace quorate {

// In microseconds since 1970. The two times enclose those that the step has skipped or repeated.
struct ClockStep {
  // Zero if no storage node remembers the time of the writer's previous process.
  std::int64_t previous_time = 0;
  std::int64_t new_time = 0;

  bool operator==(const ClockStep&) const = default;
};

// Returns LogEntry::attempts for an entry without a commit. See AttemptRecords::priority.
[[nodiscard]] std::string encode_clock_step(const ClockStep& step);
[[nodiscard]] std::optional<ClockStep> find_clock_step(const LogEntry& entry);

// Finds the steps of a wall clock by comparing it with the monotonic one.
class ClockStepDetector {
 public:
  explicit ClockStepDetector(Duration min_step) : min_step_(min_step) {}

  // Returns the step since the previous call, if it exceeds min_step in either direction.
  std::optional<ClockStep> sample_clock(const EventLoop& loop);

  // These are as of the last sample. The wall time is zero before the first.
  [[nodiscard]] MonotonicTime get_sample_time() const { return sample_time_; }
  [[nodiscard]] std::int64_t get_wall_time() const { return wall_time_.count(); }

 private:
  Duration min_step_;
  // wall_time_ was read between these two, which differ if the thread was preempted.
  std::optional<MonotonicTime> start_time_;
  MonotonicTime sample_time_;
  Duration wall_time_{};
};

}  // namespace quorate
