#pragma once

#include <optional>

#include "runtime/event_loop.h"

namespace quorate {

// Delays a writer's entries and statements after a forward step of its wall clock, until sync_logs
// has relayed the step. Another writer could otherwise stamp a later commit with an earlier time.
// See B8 of backup-format.md.
class ClockStepDelay {
 public:
  // Call it after stamping an entry or a statement, and at each tick.
  void sample_clock(const EventLoop& loop) {
    // The thread can be preempted between two readings.
    const MonotonicTime start_time = loop.get_time();
    const Duration wall_time = loop.get_wall_time().time_since_epoch();
    sample_time_ = loop.get_time();
    const Duration min_offset = wall_time - sample_time_.time_since_epoch();
    if (max_offset_ && min_offset - *max_offset_ > kMinStep && !has_stepped_within(kMinInterval)) {
      step_time_ = sample_time_;
    }
    max_offset_ = wall_time - start_time.time_since_epoch();
  }

  // As of the last sample.
  [[nodiscard]] bool is_active() const { return has_stepped_within(kRelayDuration); }

 private:
  // NTP slews a smaller error.
  static constexpr Duration kMinStep = std::chrono::milliseconds(100);
  // A round of this writer, one of each other writer, and a margin.
  static constexpr Duration kRelayDuration = std::chrono::milliseconds(300);
  // A clock that keeps stepping must not stop the commits.
  static constexpr Duration kMinInterval = std::chrono::seconds(3);

  [[nodiscard]] bool has_stepped_within(Duration duration) const {
    return step_time_ && sample_time_ - *step_time_ < duration;
  }

  MonotonicTime sample_time_;
  // Of the wall clock over the monotonic one, at sample_time_.
  std::optional<Duration> max_offset_;
  std::optional<MonotonicTime> step_time_;
};

}  // namespace quorate
