#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "protocol/topology.h"
#include "runtime/event_loop.h"

namespace quorate {

// Returns the median of times that is closest to preferred_time. Requires at least one.
inline WallTime select_closest_median(std::vector<WallTime> times, WallTime preferred_time) {
  std::ranges::sort(times);
  return std::ranges::min(times[(times.size() - 1) / 2], times[times.size() / 2], {},
                          [&](WallTime time) { return std::chrono::abs(time - preferred_time); });
}

// The wall clocks of the storage nodes, as a writer last heard them. See B9 of backup-format.md.
class ReferenceClocks {
 public:
  // time is the answer to a request of request_time. Without one, node supports the system time.
  // It counts as read at reply_time: if the delay of a request advanced this writer's clock, every
  // other writer would follow that step.
  void record_time(NodeId node, std::optional<WallTime> time, MonotonicTime request_time,
                   MonotonicTime reply_time) {
    if (time) *time -= reply_time - request_time;
    readings_[node] = {time, request_time};
  }

  // Returns the median of the recent times, if there are four. Of two medians, it is the one closer
  // to current_time, so that a tie after the loss of a zone changes nothing.
  [[nodiscard]] std::optional<WallTime> find_median_time(WallTime system_time,
                                                         WallTime current_time,
                                                         MonotonicTime now) const {
    std::vector<WallTime> times;
    for (const auto& [node, reading] : readings_) {
      const Duration age = now - reading.request_time;
      if (age <= kMaxReadingAge) times.push_back(reading.time ? *reading.time + age : system_time);
    }
    if (times.size() < kQuorum) return std::nullopt;
    return select_closest_median(std::move(times), current_time);
  }

 private:
  // Also bounds the error from the delay of a request.
  static constexpr Duration kMaxReadingAge = std::chrono::seconds(1);

  struct Reading {
    std::optional<WallTime> time;
    MonotonicTime request_time;
  };

  std::map<NodeId, Reading> readings_;
};

}  // namespace quorate
