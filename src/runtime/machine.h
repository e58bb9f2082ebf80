#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "runtime/event_loop.h"

// The resources that this process may use, within the limits of its container.

namespace quorate {

[[nodiscard]] std::uint64_t get_memory_bytes();

// Also respects the CPU affinity. At least 1.
[[nodiscard]] std::size_t get_core_count();

[[nodiscard]] std::chrono::nanoseconds read_cpu_time(pthread_t thread);

// Measures how many of the cores in the CPU affinity are idle or run this process.
class AvailableCoreMeter {
 public:
  // Returns the average over the latest complete interval of at least 200 ms, initially 0.
  double measure(MonotonicTime now);

 private:
  std::optional<MonotonicTime> interval_start_;
  double available_seconds_at_start_ = 0;
  double available_cores_ = 0;
};

}  // namespace quorate
