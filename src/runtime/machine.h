#pragma once

#include <pthread.h>
#include <sched.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "runtime/event_loop.h"

// The resources that this process may use, within the limits of its container.

namespace quorate {

[[nodiscard]] std::uint64_t get_memory_bytes();

// Also respects the CPU affinity. At least 1.
[[nodiscard]] std::size_t get_core_count();

// Returns the core that completes most disk requests, if one does, from the text of /proc/softirqs.
[[nodiscard]] std::optional<std::size_t> find_disk_interrupt_core(std::string_view statistics);

// Returns the CPU affinity, without that core if there are many others. Interrupts can take half of
// it unnoticed by the scheduler, and an event loop that saturates there is never moved
// (journal/decisions/disk-interrupts.md).
[[nodiscard]] cpu_set_t choose_event_loop_affinity();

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
