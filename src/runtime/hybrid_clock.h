#pragma once

#include <atomic>

#include "runtime/event_loop.h"

namespace quorate {

// A time that is further ahead of a clock than this is taken to be wrong.
inline constexpr Duration kMaxClockSkew = std::chrono::seconds(10);

// A wall clock that does not fall behind the times that it has been told of, so that an event has a
// later time than its causes on other machines. Thread-safe.
class HybridClock {
 public:
  HybridClock() = default;
  // Creates a clock that shows time at now.
  HybridClock(WallTime time, MonotonicTime now)
      : offset_(time.time_since_epoch() - get_slowed_uptime(now)) {}

  [[nodiscard]] WallTime get_time(WallTime system_time, MonotonicTime now) const {
    return add_offset(offset_.load(), system_time, now);
  }

  // Has no effect if time exceeds system_time by more than kMaxClockSkew.
  void advance_to(WallTime time, WallTime system_time, MonotonicTime now) {
    if (time > system_time + kMaxClockSkew) return;
    const Duration new_offset = time.time_since_epoch() - get_slowed_uptime(now);
    Duration offset = offset_.load();
    while (time > add_offset(offset, system_time, now) &&
           !offset_.compare_exchange_weak(offset, new_offset)) {
    }
  }

 private:
  // Is 0.1% slow, so that the clock returns to the system time once no other one is ahead.
  static Duration get_slowed_uptime(MonotonicTime now) {
    return now.time_since_epoch() - now.time_since_epoch() / 1000;
  }

  static WallTime add_offset(Duration offset, WallTime system_time, MonotonicTime now) {
    const WallTime time(offset + get_slowed_uptime(now));
    // The system time may have been set back.
    return time > system_time + kMaxClockSkew ? system_time : std::max(time, system_time);
  }

  std::atomic<Duration> offset_{Duration::min()};
};

}  // namespace quorate
