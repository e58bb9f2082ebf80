#pragma once

#include <atomic>

#include "runtime/event_loop.h"

namespace quorate {

// A time that is further ahead of a clock than this is taken to be wrong.
inline constexpr Duration kMaxClockSkew = std::chrono::seconds(10);

// Returns whether two system clocks agree. The bound is below kMaxClockSkew, so that a clock which
// drifts across it is still followed.
inline bool are_clocks_close(WallTime left, WallTime right) {
  return std::chrono::abs(left - right) <= std::chrono::seconds(8);
}

// A wall clock that does not fall behind the times that it has been told of, so that an event has a
// later time than its causes on other machines. Thread-safe.
class HybridClock {
 public:
  // A followed time runs 0.1% slow, so that the clock returns to the system time once no other one
  // is ahead.
  static Duration slow_down(Duration elapsed) { return elapsed - elapsed / 1000; }

  // Once there is a reference, the result falls only if it would exceed that by over kMaxClockSkew.
  // Requires that `now` was not read before system_time.
  [[nodiscard]] WallTime get_time(WallTime system_time, MonotonicTime now) {
    for (Duration offset = offset_.load();;) {
      const WallTime time = add_offset(offset, system_time, now);
      const Duration new_offset = time.time_since_epoch() - get_slowed_uptime(now);
      if (new_offset == offset || reference_offset_.load() == Duration::min() ||
          offset_.compare_exchange_weak(offset, new_offset)) {
        return time;
      }
    }
  }

  // Reports that most clocks of the cluster showed `time` at read_time. That reference replaces a
  // system time that is not close to it. Until the first call, the system time is the reference.
  void set_reference(WallTime time, MonotonicTime read_time) {
    reference_offset_ = time.time_since_epoch() - read_time.time_since_epoch();
  }

  // Has no effect if time exceeds the reference by more than kMaxClockSkew.
  void advance_to(WallTime time, WallTime system_time, MonotonicTime now) {
    if (time > get_reference(system_time, now) + kMaxClockSkew) return;
    const Duration new_offset = time.time_since_epoch() - get_slowed_uptime(now);
    Duration offset = offset_.load();
    while (time > add_offset(offset, system_time, now) &&
           !offset_.compare_exchange_weak(offset, new_offset)) {
    }
  }

 private:
  static Duration get_slowed_uptime(MonotonicTime now) { return slow_down(now.time_since_epoch()); }

  [[nodiscard]] WallTime get_reference(WallTime system_time, MonotonicTime now) const {
    const Duration offset = reference_offset_.load();
    return offset == Duration::min() ? system_time : WallTime(offset + now.time_since_epoch());
  }

  [[nodiscard]] WallTime add_offset(Duration offset, WallTime system_time,
                                    MonotonicTime now) const {
    const WallTime reference = get_reference(system_time, now);
    const WallTime own_time = are_clocks_close(system_time, reference) ? system_time : reference;
    const WallTime time(offset + get_slowed_uptime(now));
    // The clocks may have been set back.
    return time > reference + kMaxClockSkew ? own_time : std::max(time, own_time);
  }

  std::atomic<Duration> offset_{Duration::min()};
  std::atomic<Duration> reference_offset_{Duration::min()};
};

}  // namespace quorate
