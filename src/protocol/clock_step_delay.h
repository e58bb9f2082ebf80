#pragma once

#include <optional>

#include "protocol/clock_step.h"

namespace quorate {

// Delays a writer's entries and statements after a forward step of its wall clock, until sync_logs
// has relayed the step. Another writer could otherwise stamp a later commit with an earlier time.
// See B8 of backup-format.md.
class ClockStepDelay {
 public:
  // Call it after stamping an entry or a statement, and at each tick.
  void sample_clock(const EventLoop& loop) {
    const std::optional<ClockStep> step = detector_.sample_clock(loop);
    if (step && step->new_time > step->previous_time && !has_stepped_within(kMinInterval)) {
      step_time_ = detector_.get_sample_time();
    }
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
    return step_time_ && detector_.get_sample_time() - *step_time_ < duration;
  }

  ClockStepDetector detector_{kMinStep};
  std::optional<MonotonicTime> step_time_;
};

}  // namespace quorate
