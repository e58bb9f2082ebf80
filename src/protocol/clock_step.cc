#include "protocol/clock_step.h"

#include <utility>

#include "protocol/commit_time.h"
#include "runtime/hybrid_clock.h"

namespace quorate {

std::string encode_clock_step(const ClockStep& step) {
  return encode(std::array{AttemptRecords(),
                           AttemptRecords{.priority = static_cast<Priority>(step.previous_time)},
                           AttemptRecords{.priority = static_cast<Priority>(step.new_time)}});
}

std::optional<ClockStep> find_clock_step(const LogEntry& entry) {
  if (entry.attempts.empty() || get_commit_time(entry) != 0) return std::nullopt;
  const auto attempts = decode<std::array<AttemptRecords, 3>>(entry.attempts);
  // The commits of release 0.1.0 have no time either.
  if (!attempts || attempts->back().priority == 0) return std::nullopt;
  return ClockStep{static_cast<std::int64_t>(attempts->at(1).priority),
                   static_cast<std::int64_t>(attempts->back().priority)};
}

std::optional<ClockStep> ClockStepDetector::sample_clock(const EventLoop& loop) {
  const MonotonicTime start_time = loop.get_time();
  const Duration previous_time = std::exchange(wall_time_, loop.get_wall_time().time_since_epoch());
  const Duration min_elapsed = start_time - std::exchange(sample_time_, loop.get_time());
  const std::optional<MonotonicTime> previous_start_time = std::exchange(start_time_, start_time);
  if (!previous_start_time) return std::nullopt;
  const Duration max_elapsed = sample_time_ - *previous_start_time;
  if (wall_time_ > previous_time + max_elapsed + min_step_) {
    return ClockStep{previous_time.count(), wall_time_.count()};
  }
  if (wall_time_ < previous_time + HybridClock::slow_down(min_elapsed) - min_step_) {
    return ClockStep{(previous_time + max_elapsed).count(), (wall_time_ - max_elapsed).count()};
  }
  return std::nullopt;
}

}  // namespace quorate
